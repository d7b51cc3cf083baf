"""cpu.py DIR SECONDS: CPU time and allocation for each response of each edge and active gateway."""
import json,sys,time,os,re,collections,subprocess,ssl,urllib.request,glob
d=sys.argv[1]; secs=float(sys.argv[2])
m=json.load(open(d+'/cluster.json'))
al=[p for v in m.values() if isinstance(v,list) for p in v if isinstance(p,dict) and p.get('pid')]
ps=sorted([p for p in al if re.match('edge|a-gateway',p['name'])],key=lambda p:p['name'])
token=open(glob.glob(d+'/**/metrics.token',recursive=True)[0]).read().strip(); ca=ssl.create_default_context(cafile=glob.glob(d+'/**/ca.crt',recursive=True)[0]); ca.verify_flags&=~ssl.VERIFY_X509_STRICT
def count(p):
    url=[v for k,v in p.items() if k.lower().startswith('admin')][0]
    t=urllib.request.urlopen(urllib.request.Request(url+'/metrics',headers={'Authorization':'Bearer '+token}),context=ca).read().decode()
    return sum(float(x) for x in re.findall(r'^lantern_(?:edge|gateway)_responses_total\S* (\S+)',t,re.M))
def alloc(p):
    t=subprocess.run(['/usr/lib/jvm/temurin-25-jdk-amd64/bin/jcmd',str(p['pid']),'Thread.print','-e'],capture_output=True,text=True).stdout
    return sum(int(n)*{'B':1,'K':2**10,'M':2**20,'G':2**30}[u] for n,u in re.findall(r'allocated=(\d+)(\w)',t))
def snap():
    r=collections.Counter()
    for p in al:
        if p in ps: r[p['name'],'n']=count(p); r[p['name'],'t']=time.time()
        for t in os.listdir(f"/proc/{p['pid']}/task"):
            try: s=open(f"/proc/{p['pid']}/task/{t}/schedstat").read().split(); n=open(f"/proc/{p['pid']}/task/{t}/comm").read()
            except OSError: continue
            k='w' if n.startswith('worker') else 'jit' if 'Compiler' in n else 'h' if n.startswith(('handsh','merchant')) else 'o'
            r[p['name'],k]+=int(s[0]); r[p['role']]+=int(s[0])
    return r
def steal(): return int(open('/proc/stat').readline().split()[8])
if len(sys.argv)>3:
    ps=[p for p in ps if re.search(sys.argv[3],p['name'])]
    a=[(alloc(p),count(p)) for p in ps]; time.sleep(secs)
    print('KB',' '.join(f"{p['name']} {(alloc(p)-x)/(count(p)-n)/1000:.1f}" for p,(x,n) in zip(ps,a))); sys.exit()
s0=steal();a=snap();time.sleep(secs);b=snap()
out=[];total=0
for p in ps:
    n=p['name'];c=max(1,b[n,'n']-a[n,'n']);f=lambda k:f"{(b[n,k]-a[n,k])/c/1e3:.0f}"; total+=c if 'gateway' in n else 0
    out.append(f"{n.replace('a-gateway-','g').replace('edge-','e')} {(b[n,'w']-a[n,'w'])/c/1e3:.1f}+{f('o')} h{f('h')} j{f('jit')} @{c/(b[n,'t']-a[n,'t']):.0f}")
print('|'.join(out),'| ALL',' '.join(f"{r[:5]} {(b[r]-a[r])/total/1e3:.0f}" for r in('edge','gateway','store','log-replica','witness')),'steal',steal()-s0)

#!/usr/bin/env python3
"""threads.py DIR SECONDS [RATE]: CPU and wake-ups by role and thread. SECONDS=0: totals since start."""
import json,sys,time,os,re,collections
d=sys.argv[1]; secs=float(sys.argv[2]); rate=float(sys.argv[3]) if len(sys.argv)>3 else 0
m=json.load(open(d+'/cluster.json'))
ps=[p for v in m.values() if isinstance(v,list) for p in v if isinstance(p,dict) and p.get('pid')]
def snap():
    r={}
    for p in ps:
        g=p['role']+('-'+p['site'] if p['role'] in('gateway','store') else '')
        if os.environ.get('EACH') and p['role'] in('store','log-replica'): g=p['name']
        for t in os.listdir(f"/proc/{p['pid']}/task"):
            try:
                s=open(f"/proc/{p['pid']}/task/{t}/schedstat").read().split(); n=open(f"/proc/{p['pid']}/task/{t}/comm").read().strip()
            except OSError: continue
            r[t]=(g,re.sub(r'[-#\d]+','',n),int(s[0]),int(s[2]))
    return r
a=snap() if secs else {}; t0=time.time(); time.sleep(secs); b=snap(); el=(time.time()-t0) if secs else 1
c=collections.defaultdict(lambda:collections.defaultdict(lambda:[0,0]))
for t,(g,n,cpu,w) in b.items():
    o=a.get(t,(0,0,0,0)); c[g][n][0]+=(cpu-o[2])/1e9/el; c[g][n][1]+=(w-o[3])/el
k=1e6/rate if rate else (1000 if secs else 1); tot=0; nodes=0
for g in sorted(c):
    s=sum(v[0] for v in c[g].values()); tot+=s; nodes+=0 if g in('network','acquirers') else s
    print(f"{g} {s*k:.0f}: "+", ".join(f"{n[:9]} {v[0]*k:.0f}/{v[1]:.0f}w" for n,v in sorted(c[g].items(),key=lambda x:-x[1][0])[:5] if v[0]>s*.04))
print(f"NODES {nodes*k:.0f} ALL {tot*k:.0f}", "us/payment" if rate else "millicores" if secs else "cpu-s")

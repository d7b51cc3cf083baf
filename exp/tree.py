import sys,collections,re
# tree.py FILE THREADREGEX MINPERCENT [DIVISOR]
f,pat,minp=sys.argv[1],re.compile(sys.argv[2]),float(sys.argv[3])
skip=re.compile(r'ChannelHandlerContext|DefaultChannelPipeline|Lambda|lambda\$|FatalErrors|Thread\.run|ThreadExecutorMap|FastThreadLocalRunnable|EventExecutor\$|PromiseTask|do_syscall|entry_SYSCALL|x64_sys_call|CombinedChannel|ByteToMessageDecoder|safeExecute|runTask')
root={'n':0,'c':{}};self=collections.Counter();thr=collections.Counter()
for l in open(f):
    s,n=l.rsplit(' ',1);n=int(n);fr=s.split(';');thr[re.sub(r'[-#]?\d+| tid=\d+','',fr[0])]+=n
    if not pat.search(fr[0]):continue
    if any("asm_sysvec" in x for x in fr): continue
    fr=[x.split('/')[-1] for x in fr[1:] if not skip.search(x)]
    self[fr[-1] if fr else '']+=n
    k=[i for i,x in enumerate(fr) if x.endswith('[k]')]
    if k and len(sys.argv)<6: fr=fr[:k[0]+1]
    t=root;t['n']+=n
    for x in fr: t=t['c'].setdefault(x,{'n':0,'c':{}});t['n']+=n
T=root['n'];D=float(sys.argv[4]) if len(sys.argv)>4 else T/100
print([(k,round(v/D,1)) for k,v in thr.most_common(7)])
def p(name,t,d):
    while len(t['c'])>=1:
        k,c=max(t['c'].items(),key=lambda i:i[1]['n'])
        if c['n']>t['n']*.9: name=name.split(' > ')[0]+' > '+k;t2=dict(c);t2['n']=t['n'];t=t2
        else:break
    print(' '*d+f"{t['n']/D:.1f} {name}")
    for k,c in sorted(t['c'].items(),key=lambda i:-i[1]['n']):
        if c['n']*100/T>=minp:p(k,c,d+1)
p('all',root,0)
print('SELF',', '.join(f"{k} {v/D:.1f}" for k,v in self.most_common(40)))

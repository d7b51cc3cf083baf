#!/usr/bin/env python3
"""top.py FILE THREAD_REGEX MODE(incl|leaf|own|entry) N"""
import sys,re,collections
f,th,mode,n=sys.argv[1:5]; c=collections.Counter(); tot=0
for l in open(f):
    s,v=l.rsplit(' ',1); v=int(v); fr=s.split(';')
    if not re.search(th,s): continue
    tot+=v; sh=lambda x:re.sub(r'\$\$Lambda.*','$L',x).split('/')[-1]
    own=[x for x in fr if 'dev/lantern' in x and '$$Lambda' not in x and 'FatalErrors' not in x and 'NodeLoop' not in x]
    if mode=='incl':
        for x in set(fr[1:]):
            if '$$Lambda' not in x: c[sh(x)]+=v
    elif mode=='inclown':
        for x in set(own): c[sh(x)]+=v
    elif mode=='leaf': c[sh(fr[-1])]+=v
    elif mode=='own': c[sh(own[-1]) if own else re.sub(r'[-\d]| tid.*','',fr[0])]+=v
    elif mode=='ownleaf': c[(sh(own[-1]) if own else '')+' > '+sh(fr[-1])]+=v
print(f,'total',tot/1e6)
print('; '.join(f"{100*v/tot:.1f} {k}" for k,v in c.most_common(int(n))))

#!/usr/bin/env python3
"""hand.py FOLDER [SKIP_SECONDS [PERIOD VARIANTS]]: where the header's handoffs spend their time, from the stamps."""
import sys,gzip,bisect,collections as C,statistics as st
from pathlib import Path
P={}
for f in Path(sys.argv[1]).rglob('stamps-*'):
    E=C.defaultdict(list); t=0
    for l in (gzip.open if f.suffix=='.gz' else open)(f,'rt'):
        w=l.split()
        if len(w)==4 and l[-1]=='\n': t+=int(w[1]); E[w[0]].append((t,int(w[2]),int(w[3])))
    for v in E.values(): v.sort()
    P[f.parent.name+'/'+f.name]=E
skip=float(sys.argv[2]) if len(sys.argv)>2 else 0; period,nv=map(int,sys.argv[3:5]) if len(sys.argv)>4 else (1,1)
import os; ln=[p for p in P if p.startswith(os.environ['L']+'/')][0] if 'L' in os.environ else max(P,key=lambda p:len(P[p]['sYes'])); L=P[ln]; F=[P[p] for p in sorted(P) if p!=ln and len(P[p]['fAppend'])>len(L['pWrite'])/3]; D=[P[p] for p in P if P[p]['cSubmit']]
print('leader',ln,'followers',len(F),'drivers',len(D))
def by(ev):
    d=C.defaultdict(list)
    for t,a,b in ev: d[a].append((t,b))
    return d
def reach(ev,col=1):
    T=[];V=[]
    for e in ev:
        if not V or e[col]>V[-1]: T.append(e[0]); V.append(e[col])
    return lambda k:(T[i] if (i:=bisect.bisect_left(V,k))<len(T) else None)
def shift(E,out,back):
    """Sets a machine's clock by the least delays both ways, for each 8 s."""
    o=C.defaultdict(lambda:1e9);b=C.defaultdict(lambda:1e9)
    for t,d in out:o[t//8000000]=min(o[t//8000000],d)
    for t,d in back:b[t//8000000]=min(b[t//8000000],d)
    K=sorted(set(o)&set(b))
    if not K: return
    off={k:(o[k]-b[k])//2 for k in K}
    near={k:off[min(K,key=lambda x:abs(x-k))] for k in range(K[0]-99,K[-1]+99)}
    for n in E: E[n]=[(t-near[t//8000000],a,c) for t,a,c in E[n]]
pw={a:t for t,a,_ in L['pWrite']}; lin=by(L['lIn']); le=by(L['lEarly'])
acks=C.defaultdict(dict)
for t,a,b in L['pAck']: acks[b].setdefault(a,t)
for f,s in zip(F,sorted(k for k in acks if len(acks[k])>len(pw)/5)):
    first={}
    for t,a,_ in f['fSynced']: first.setdefault(a,t)
    shift(f,[(t,t-pw[a]) for t,a,_ in f['fAppend'] if a in pw],[(t,acks[s][a]-t) for a,t in first.items() if a in acks[s]])
for d in D:
    sub={a:v for a,v in by([e for e in d['cSubmit'] if e[2]]).items()}
    shift(d,[(v[0][0],v[0][0]-le[a][0][0]) for a,v in by(d['cEarly']).items() if len(le.get(a,()))==len(v)],[(v[0][0],lin[a][0][0]-v[0][0]) for a,v in sub.items() if len(lin.get(a,()))==len(v)])
cg=by(sorted(e for d in D for e in d['cGrant'])); cs=by(sorted(e for d in D for e in d['cSubmit'])); sq=by(L['sQueue']); sp=by(L['sSpend'])
G=sorted(L['sGrant']+L['sGrantFar']); GT=[g[0] for g in G]; far=set(L['sGrantFar']); PW=[e[0] for e in L['pWrite']]
ps=reach(L['pSynced']); la=reach(L['sApplied']); ls=reach(L['lStep']); last={a:b for _,a,b in L['sApplied']}
FR=[{n:reach(f[n]) for n in('fAppend','fSynced','fWord','sApplied','lStep')} for f in F]
RAW=C.defaultdict(list); R=C.defaultdict(lambda:C.defaultdict(list)); Y=L['sYes']
def before(l,t): return max((x for x,_ in l if x<=t),default=None)
for (t0,i0,_),(t1,i1,_) in zip(Y,Y[1:]):
    if t0<Y[0][0]+skip*1e6: continue
    m=t0//1000000//period%nv
    def add(n,a,b=0):
        if a is not None and b is not None: R[n][m].append((a-b)/1000); RAW[n].append((t0,(a-b)/1000))
    add('all gaps',t1,t0)
    if t1-t0>1e6: continue
    if not sq.get(i1) or sq[i1][0][0]>t0: continue
    add('HANDOFF',t1,t0)
    gs=G[bisect.bisect_left(GT,t0):bisect.bisect_left(GT,t1)]
    add('grants in it',len(gs)*1000)
    j=bisect.bisect_left(PW,t0)
    if j>=len(PW): continue
    w,k,_=L['pWrite'][j]; T=last.get(k)
    if T is None: continue
    add('1 decided -> proposed',w,t0); add('2 leader synced',ps(k),w)
    best=min(FR,key=lambda f:f['sApplied'](k) or 9e18)
    a,s,wd,ap=(best[n](k) for n in('fAppend','fSynced','fWord','sApplied'))
    if None in(a,s,wd,ap): continue
    add('2 append at first follower',a,w); add('3   its sync',s,a); add('3   word came, after own sync',wd,s); add('4   applied, after both',ap,max(s,wd))
    add('A proposed -> first applied',min(ap,la(k) or 9e18),w); add('  (leader applied)',la(k),w); add('  (other follower)',max(f['sApplied'](k) or 0 for f in FR),w)
    if gs: add('  (decided -> first grant)',gs[0][0],t0)
    mine=[g for g in gs if g[1]==i1]
    kind='first holder' if gs and gs[0][1]==i1 else 'later holder' if mine else 'no grant in it'
    if mine and mine[0] in far: kind+=', far'
    add('won by '+kind,t1,t0)
    if kind!='first holder': continue
    step=min(x for x in[ls(T),*(f['lStep'](T) for f in FR),9e18] if x)
    g=before(cg.get(i1,()),t1); s=before(cs.get(i1,()),t1); l=before(lin.get(i1,()),t1); p=before(sp.get(i1,()),t1)
    if step<t1: add('B applied -> lane',step,min(ap,la(k) or 9e18)); add('C lane -> turn begins',g,step)
    add('D run',s,g); add('E sent -> leader lane',l,s); add('F lane -> group thread',p,l); add('G -> decided',t1,p)
for n,E in [('leader',L),*((f'follower {i}',f) for i,f in enumerate(F))]:
    for (a,size,_),(b,_,_) in zip(E['wStart'],E['wEnd']):
        if a>Y[0][0]+skip*1e6: R[f'write+sync {n} '+('small' if size<4096 else 'large')][a//1000000//period%nv].append((b-a)/1000)
print(f"{'':34}"+'|     n   mean    p50    p90    p99 '*nv)
for n in sorted(R):
    print(f'{n:34}',*('|%6d %6.2f %6.2f %6.2f %6.1f'%(len(v),st.mean(v),*(v[int(len(v)*q)] for q in(.5,.9,.99))) if (v:=sorted(R[n][m])) else '|'+' '*34 for m in range(nv)))
import pickle; pickle.dump(dict(RAW),open(sys.argv[1]+'/hand'+os.environ.get('L','')+'.pickle','wb'))

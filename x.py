#!/usr/bin/env python3
# x.py LAUNCHER SHAPE RATE DURATION VARIANT "at:do:node:for,..."...
import sys,os,json,subprocess,threading,tempfile,pathlib,re,time,collections
L,shape,rate,dur,var=sys.argv[1:6]; drills=sys.argv[6:]
n,parts,users,cl,cores={'fleet':(9,21600,1000000,6,28),'three':(3,7200,400000,4,10),'here':(3,7200,100000,2,4)}[shape]
work=pathlib.Path(tempfile.mkdtemp(dir=os.environ.get('W'))); out={}
def pids(d): return {p['name']:p['pid'] for p in json.loads((d/'cluster.json').read_text())['processes'] if p['name'].startswith('node')}
def cpu(pid):
    c=collections.Counter()
    for t in pathlib.Path(f'/proc/{pid}/task').glob('*'):
        try: m=(t/'comm').read_text(); r=int((t/'schedstat').read_text().split()[0])
        except OSError: continue
        c['C' if m[0]=='C' else 'g' if m[0] in 'GV' else 'w' if '-work' in m else 'r' if '-read' in m else 'l' if re.match(r'node:\d-\d',m) else 'o']+=r
    return c
def run(i,spec):
    t=f'[fleet]\nnodes={n}\nracks={n}\npartitions={parts}\n[workload]\nusers={users}\nzipf=0.8\nclients={cl}\nrate={rate}\npreload=0\nkeep=20\nwarmup="{os.environ.get("WARM",12)}s"\nduration="{dur}s"\nbody_bytes=[30,330]\nmix={{append=48,mark_read=22,delete=3,list=15,unread=12}}\n'
    for f in spec.split(','):
        a,d,v,l=f.split(':'); t+=f'[[fault]]\nat="{a}s"\ndo="{d}"\ntarget={json.dumps(["node:"+x for x in v])}\nfor="{l}s"\n'
    (work/f'{i}.toml').write_text(t); d=work/str(i)
    share=sorted(os.sched_getaffinity(0))
    if len(drills)>1: share=share[i*cores:(i+1)*cores]
    c=['taskset','-c',','.join(map(str,share)),L,'drill',work/f'{i}.toml','--json','--port',str(int(os.environ.get('PORT',23000))+100*i),'--dir',d]+(['--heap-mb','2048'] if shape=='here' else ['--cores-per-node','2'])
    if 'traps' in var: c+=['--jvm=-XX:PerMethodTrapLimit=0','--jvm=-XX:PerBytecodeTrapLimit=0']
    ev=[]; st=''; before={}; log=[]
    with open(work/f'{i}.json','w') as o, subprocess.Popen(c,stdout=o,stderr=subprocess.PIPE,text=True) as p:
        for line in p.stderr:
            log.append(line); m=re.match(r' *(-?[\d.]+) s ',line)
            if not m: continue
            s=float(m[1])
            try:
                if 'nice' in var and '>>>' in line and ('restart' in line) != ('end of' in line):
                    for k,pid in pids(d).items():
                        for t in pathlib.Path(f'/proc/{pid}/task').glob('*'):
                            if (t/'comm').read_text().startswith('C2') and not ('end of' in line and k in line): os.setpriority(os.PRIO_PROCESS,int(t.name),19)
                if 'end of' in line: st='s'; ev.append(f'start {s:.0f}')
                elif st=='s' and f'{n} of {n} nodes up' in line: st='u'; ev.append(f'up {s:.0f}'); before={k:cpu(v) for k,v in pids(d).items()}
                elif st=='u' and ' 0 under' in line:
                    st=''; ev.append(f'whole {s:.0f}')
                    for k in 'node:1','node:2': ev.append(''.join(f'{a}{b/1e9:.1f}' for a,b in sorted((cpu(pids(d)[k])-before[k]).items())))
            except Exception as e: ev.append(str(e)[:20])
    try:
        r=json.loads((work/f'{i}.json').read_text().splitlines()[-1])
        v=[l.split(' - ')[-1].strip()[:26] for f in (d/'logs').glob('manager*') for l in open(f) if re.search('silent|stalled|satur|slow|nowhere|no longer',l)]
        out[i]=' '.join(map(str,[spec,r['ok'],'p50',r['write_p50_ms'],'ovl',r['overloads'],'cop',r['full_copies'],*ev,*v[:3]]))+'\n'+' '.join((f'[{j}]' if j%10==0 else '')+f'{x:.0f}' for j,x in enumerate(r['longest_write_wait_ms_by_s']))
    except Exception as e: out[i]=f'{e} {ev} '+''.join(log)[-300:]
    print(out[i],flush=True)
ts=[threading.Thread(target=run,args=a) for a in enumerate(drills)]
print(L,shape,rate,var,flush=True); [t.start() for t in ts]; [t.join() for t in ts]
subprocess.run(['rm','-rf',work])

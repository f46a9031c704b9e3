#!/usr/bin/env python3
# p NAME [K=V ...] [drill args]: one drill; per-thread us per write of all three nodes; profile of node 2
import datetime,sys,os,subprocess,time,json,re,shutil,glob,collections
S=os.environ.get('S','/work/team/scratch/tail'); name=sys.argv[1]
o=dict(P='7200',STORE='disk',CORES='1',USERS='400000',KEEP='20',PRE='0',FLIGHT='2048',WARM='35',DUR='13',BIN='/work/wt/tail/bin/understudy',PROF='cpu',RATE='',CLIENTS='4',LOOPS='1',PORT='21100',TH='0.09',NODES='3',TRACE='',SHM='',SCHED='5-9')
rest=[]
for a in sys.argv[2:]:
    m=re.match(r'([A-Z]+)=(.*)',a)
    if m:o[m[1]]=m[2]
    else:rest.append(a)
N=int(o['NODES']); d=f'{S}/run/{name}'; shutil.rmtree(d,ignore_errors=True); os.makedirs(d)
open(d+'/s.toml','w').write(f'''[fleet]
nodes={N}
racks={N}
partitions={o['P']}
[workload]
users={o['USERS']}
zipf=0.8
clients={o['CLIENTS']}
{'rate='+o['RATE'] if o['RATE'] else 'in_flight='+o['FLIGHT']}
preload={o['PRE']}
keep={o['KEEP']}
warmup="{o['WARM']}s"
duration="{o['DUR']}s"
body_bytes=[30,330]
mix={{append=48,mark_read=22,delete=3,list=15,unread=12}}
''')
C=f'/dev/shm/tail-{name}' if o['SHM'] else d+'/c'; shutil.rmtree(C,ignore_errors=True)
cmd=[o['BIN'],'drill',d+'/s.toml','--json','--dir',C,'--port',o['PORT'],'--cores-per-node',o['CORES'],'--store',o['STORE'],f'--jvm=-Xlog:gc*,gc+phases={o.get("PH","info")}:file={d}/gc-%p.log:time']+rest
if o['LOOPS']: cmd+=['--loops',o['LOOPS']]
if o['PROF']: cmd+=['--jvm=-XX:+UnlockDiagnosticVMOptions','--jvm=-XX:+DebugNonSafepoints','--jvm=-XX:+UsePerfData']
if o['TRACE']: cmd+=['--jvm=-Dstalls='+d]
if o.get('MODES'): cmd+=['--jvm=-Dmodes='+o['MODES'],f'--jvm=-Dcounts={C}/counts']
def counts(): return [sum(x) for x in zip(*[json.loads(open(f).read()) for f in glob.glob(C+'/counts*')])]
dr=subprocess.Popen(cmd,env=dict(os.environ,UNDERSTUDY_OPTS=f'-Xlog:gc:file={d}/gc-load.log:time '+o.get('LOPT','')+(' -Dstalls='+d if o['TRACE'] else '')),stdout=open(d+'/out','w'),stderr=open(d+'/err','w'))
def wait(x):
    while not re.search(x,open(d+'/err').read(),re.M):
        if dr.poll() is not None: print(open(d+'/err').read()[-800:]); sys.exit(1)
        time.sleep(.05)
wait('longest wait')
cj=re.sub(r'\s','',open(C+'/cluster.json').read())
pids=[re.search(r'"name":"node:%d"[^}]*?"pid":(\d+)'%i,cj)[1] for i in range(N)]
import ctypes,struct
libc=ctypes.CDLL(None,use_errno=True)
kind=lambda n: re.sub(r'node:|[-0-9.# \n]','',n) or 'loop'
MODES=o.get('SLICE','').split('/'); PS=[[] for m in MODES]
def mode(m):
  for pid in pids:
    for t in glob.glob(f'/proc/{pid}/task/*'):
     try:
      v=(0,0,0)
      for spec in filter(None,m.split(',')):
        f=(spec.split(':')+['0','0'])[:4]
        if re.fullmatch(f[0],kind(open(t+'/comm').read())): v=tuple(map(int,f[1:]))
      libc.syscall(314,int(t.split('/')[-1]),struct.pack('IIQiIQQQ',48,v[2],0,v[1],0,v[0]*1000,0,0),0)
     except OSError: pass
def measure(secs):
  end=time.time()+secs; seen=0; k=-1
  while time.time()<end:
    time.sleep(.01)
    if not o.get('SLICE'): continue
    l=re.findall(r'([\d,]+) writes/s +p50/p99/max +(\S+) +(\S+) .*longest',open(d+'/err').read())
    if len(l)>seen:
      seen=len(l)
      if k>=0: PS[k%len(MODES)].append([float(x.replace(',','')) for x in l[-1]])
      k+=1; mode(MODES[k%len(MODES)])
def sample():
    c=collections.Counter()
    for pid,pre in [(p,'') for p in pids]+[(dr.pid,'LOAD')]:
      for t in glob.glob(f'/proc/{pid}/task/*'):
        try:c[pre or re.sub(r'node:|[-0-9.# \n]','',open(t+'/comm').read()) or 'loop']+=int(open(t+'/schedstat').read().split()[0])
        except OSError:pass
    return time.time(),c
def prof(x): subprocess.run(['jcmd',pids[-1],'JVMTI.agent_load',S+'/linux-x64/libasyncProfiler.so','"'+x+'"'],stdout=subprocess.DEVNULL)
if o['TRACE'] and o['SCHED']: pf=subprocess.Popen(f'perf record -q -k CLOCK_MONOTONIC -e sched:sched_switch -e sched:sched_waking -C {o["SCHED"]} -o /dev/shm/tail-sched -- sleep {int(o["DUR"])-3}',shell=True)
if o['PROF']=='jfr': prof(f'start,event=cpu,interval=1ms,jfr,file={d}/p.jfr')
elif o['PROF']: prof('start,event=alloc,live,interval=16k,threads' if o['PROF']=='live' else f'start,event={o["PROF"]},interval={"512k" if o["PROF"]=="alloc" else "1ms"},threads')
k0=counts(); t0,a=sample(); measure(int(o['DUR'])-3); t1,b=sample(); k=[y-x for x,y in zip(k0,counts())]
if k: print('  modes',*['%s:%.3f'%(m,k[i]/k[8+i]/k[0]*k[8]) for i,m in enumerate(o['MODES'].split('/'))])
if o.get('SMAPS'): print(re.findall(r'(?:Anonymous|AnonHuge).*',open(f'/proc/{pids[0]}/smaps_rollup').read()))
open(d+'/span','w').write(json.dumps([t0,t1,time.time()-time.monotonic(),pids,{t.split('/')[-1]:open(t+'/comm').read().strip() for p in pids for t in glob.glob(f'/proc/{p}/task/*')}]))
if o['PROF']=='jfr': prof('stop')
elif o['PROF']: prof(f'stop,collapsed,file={d}/prof')
if o['PROF']=='live': subprocess.run('jcmd %s GC.class_histogram | head -24'%pids[-1],shell=True)
rows=[[float(x.replace(',','')) for x in l] for l in re.findall(r'([\d,]+) writes/s +p50/p99/max +(\S+) +(\S+) .*longest',open(d+'/err').read())]
mineall=re.findall(r'"pid":(\d+)',cj); dr.kill(); dr.wait()
for p in mineall:
  try: os.kill(int(p),9) if int(p)>1 else 0
  except OSError: pass
r={}
def g(k): return {'writes_per_s':sum(x[0] for x in rows)/len(rows),'write_p50_ms':sorted(x[1] for x in rows)[len(rows)//2]}[k]
w=g('writes_per_s'); us={k:(b[k]-a[k])/1e3/(t1-t0)/w/N for k in b}; load=(b['LOAD']-a['LOAD'])/1e9/(t1-t0); us.pop('LOAD')
ps=[]
for p in pids:
  for l in open(f'{d}/gc-{p}.log'):
    m=re.match(r'\[(\S+?)\+0000\].*Pause.* ([0-9.]+)ms$',l)
    if m:
        import datetime; t=datetime.datetime.fromisoformat(m[1]+'+00:00').timestamp()
        if t0<t<t1: ps.append(float(m[2]))
ps=sorted(ps) or [0]
lp=sorted(float(m[2]) for m in (re.match(r'\[(\S+?)\+0000\].*Pause.* ([0-9.]+)ms$',l) for l in open(d+'/gc-load.log')) if m and t0<datetime.datetime.fromisoformat(m[1]+'+00:00').timestamp()<t1) or [0]
sec=sorted(float(x.replace(',','')) for x in re.findall(r'p50/p99/max +\S+ +(\S+) .*longest',open(d+'/err').read()))
print(f"{name}: {w:.0f} w/s p50 {g('write_p50_ms'):.1f} (secs {sec[len(sec)//4]:.0f}/{sec[len(sec)//2]:.0f}/{sec[len(sec)*3//4]:.0f}/{sec[-1]:.0f}) | us/replica {sum(us.values()):.2f} =",' '.join(f'{k[:6]} {v:.2f}' for k,v in sorted(us.items(),key=lambda x:-x[1]) if v>float(o['TH'])),f"| load {load:.1f} cores gc n={len(lp)} med {lp[len(lp)//2]:.1f} max {lp[-1]:.1f} | pauses n={len(ps)//N} med {ps[len(ps)//2]:.1f} max {ps[-1]:.1f}")
open(d+'/us','w').write(str(sum(us.values()))); open(d+'/node','w').write(pids[-1]); shutil.rmtree(C,ignore_errors=True)

if len(MODES)>1: print(' ',' | '.join('%.0fk %.1f '%(sum(x[0] for x in v)/len(v)/1e3,sorted(x[1] for x in v)[len(v)//2])+'/'.join('%.0f'%sorted(x[2] for x in v)[len(v)*q//4] for q in (1,2,3)) for v in PS))

if 'STAIRS' in o:
  n=len(rows)//3; print(' ',' | '.join('%.0fk %.1f '%(sum(x[0] for x in v)/len(v)/1e3,sorted(x[1] for x in v)[len(v)//2])+'/'.join('%.0f'%sorted(x[2] for x in v)[min(len(v)-1,len(v)*q//4)] for q in (1,2,3,4)) for v in (rows[:n],rows[n:2*n],rows[2*n:])))

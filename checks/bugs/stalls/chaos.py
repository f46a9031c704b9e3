#!/usr/bin/env python3
import sys, os; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + '/../rigs/ledger')
from rig import *
import collections, tempfile
A = dict(x.split('=', 1) for x in sys.argv[2:]); seed = int(A.get('seed', 1)); R = random.Random(seed); I = lambda k, d: int(A.get(k, d))
root = tempfile.mkdtemp(prefix='chaos-'); print('the records are kept in', root); signal.alarm(I('secs', 120) + 400)
opts = [y for x in A.get('set', '').split(',') if x for y in ('--set', x)]
F = Rig(I('nodes', 3), I('parts', 16), A.get('store', 'disk'), I('loops', 1), I('replicas', 3), opts, I('racks', 3), I('zones', 1), root, faults=I('faults', 1), service=A.get('service', 'StoreLedger'), heap=I('heap', 600), managers=I('managers', 3))
F.boot(); say('up', A, 'T0', T0)
P = {k[2:]: v for k, v in A.items() if k.startswith('r.')}
F.recorder(**P); F.recorder(inside='n0', **{**P, 'rate': 150, 'timeouts': '30000,400', 'reads': 7000})
ev = []
def note(*a): ev.append(a); say(time.strftime('%T'), int(now()), *a)
def nap(a, b): time.sleep(R.uniform(a, b))
def lead(): return F.leader()[0] or 'm0'
def some(k=None): return R.sample(F.N, min(len(F.N), k or R.choice([1, 1, 1, 2, 2, 3])))
def kill(): v = some(); note('kill', v); F.kill(*v); nap(0, 4); F.start(*v)
def killall(): v = F.all if R.random() < .5 else F.N; r = R.random() < .5; note('killall', v, r); F.kill(*v); [F.reboot(n) for n in v if r]; F.start(*v); nap(3, 7)
def reboot(): v = some(); note('reboot', v); F.kill(*v); [F.reboot(n) for n in v]; nap(0, 3); F.start(*v)
def off(v): [F.fault(n, power_off=True) for n in v]; nap(.5, .8); F.kill(*v); [F.reboot(n) for n in v]
def power(): v = some(); note('power', v); off(v); nap(0, 2); F.start(*v)
def term():
    v = some(); note('term', v); F.sig(signal.SIGTERM, *v)
    if R.random() < .3: nap(0, .3); F.kill(*v)
    else: [F.term(n) for n in v]; [F.reboot(n) for n in v]
    F.start(*v)
def termkill():
    a, b = some(2); note('termkill', a, b); F.sig(signal.SIGTERM, a); nap(0, .3)
    if R.random() < .5: F.kill(b)
    else: F.sig(signal.SIGSTOP, b); nap(.3, 2); F.sig(signal.SIGCONT, b)
    F.start(b); F.term(a); F.start(a)
def pause():
    v = some() + ([lead()] if R.random() < .3 else []); note('pause', v); F.sig(signal.SIGSTOP, *v); time.sleep(R.choice([.25, .45, .6, .8, 1.2, 3])); F.sig(signal.SIGCONT, *v)
def stutter():
    note('stutter')
    for _ in range(8): v = R.choice(F.N); F.sig(signal.SIGSTOP, v); nap(.2, .9); F.sig(signal.SIGCONT, v); nap(0, .1)
def mkill(): m = lead(); v = some(1); note('mkill', m, v); F.kill(*v); nap(0, .5); F.kill(m); nap(0, 3); F.start(m, *v)
def cut():
    v = some() + R.sample(F.M, R.choice([0, 0, 1])); rest = [n for n in F.all if n not in v]; how = R.choice(['both', 'both', 'in', 'out']); c = R.random() < .4
    note('cut', v, how, c); rest += ['c'] if c else []
    x = F.cut(*((rest, v) if how == 'in' else (v, rest)), both=how == 'both'); nap(.3, 5); F.heal(x)
def partial():
    ps = [R.sample(F.all + F.N + ['c'], 2) for _ in range(R.randint(1, 6))]; note('partial', ps); x = set()
    for a, b in ps: x |= F.cut([a], [b], both=R.random() < .6)
    nap(1, 6); F.heal(x)
def relay():
    v = some(R.choice([1, 2])); note('relay', v); x = F.cut(['c'], v, how=R.choice(['drop', 'meta l4proto tcp reject with tcp reset'])); nap(1, 3); small(); small(); F.heal(x)
def small(): R.choice([pause, cut, kill, partial, reset, term, power])()
def wipe():
    if not F.whole(20): return
    v = some(R.randint(1, F.replicas - 1)); note('wipe', v); F.kill(*v); [F.wipe(n) for n in v]; F.start(*v); nap(1, 4)
    for _ in range(2): R.choice([pause, cut, kill, partial, reset])()
    F.whole(30)
def old():
    if F.replicas < 3 or not F.whole(20): return
    n = R.choice(F.N); note('image', n); F.image(n); R.choice([pause, cut, kill, lambda: nap(0, 1)])()
    if not F.whole(20): return
    v = [n] + [x for x in some() if x != n and R.random() < .6]; note('restore', n, 'with', v); F.kill(*v); F.restore(n); [F.reboot(x) for x in v if R.random() < .7]; F.start(n); nap(0, 4); F.start(*v); nap(2, 3); F.whole(30)
def slow():
    v = some(); w = R.choice([dict(sync_nanos=R.choice([20, 100, 400]) * 10**6), dict(disk_stalled=True), dict(delay_nanos=R.choice([20, 100, 250]) * 10**6), dict(disk_full=True)])
    note('slow', v, w); [F.fault(n, **w) for n in v]; R.choice([pause, cut, kill, lambda: nap(1, 4)])(); [F.fault(n) for n in v]
def clock():
    n = R.choice(F.N); w = R.choice([-3000, 3000, 60000, -60000, 4000000, -4000000]); note('clock', n, w); F.fault(n, wall_offset_millis=w); R.choice([pause, cut, kill, lambda: nap(1, 4)])(); F.fault(n)
def drain():
    n = R.choice(F.N); note('drain', n); t = threading.Thread(target=lambda: F.cli('drain', 'node:' + n[1:], limit=8)); t.start(); nap(.8, 1.5); small(); t.join(); F.cli('undrain', 'node:' + n[1:], limit=20)
def reset():
    n = R.choice(F.N + ['c']); src = R.sample(F.all + ['c'], R.randint(1, min(5, len(F.all)))); note('reset', n, src)
    x = F.cut(src, [n], both=False, how='meta l4proto tcp reject with tcp reset'); time.sleep(R.choice([.05, .2, 1, 3])); F.heal(x)
def cpause():
    p = R.choice(F.recs); note('client pause'); p.send_signal(signal.SIGSTOP); R.choice([pause, cut, kill, lambda: nap(2, 5)])(); p.send_signal(signal.SIGCONT)
def burst():
    note('burst'); F.recs[0].stdin.write('rate %d\n' % I('burst', 30000)); nap(.5, 2); small(); F.recs[0].stdin.write('rate %s\n' % P.get('rate', 400))
def away(n):
    how = R.choice(['kill', 'pause', 'pause', 'cut', 'power'] if F.faults else ['kill', 'pause', 'cut']); note('away', n, how)
    if how == 'pause': F.sig(signal.SIGSTOP, n); return lambda: F.sig(signal.SIGCONT, n)
    if how == 'cut': x = F.cut([n], F.all); return lambda: F.heal(x)
    off([n]) if how == 'power' else F.kill(n)
    def back():
        F.start(n); t = now()
        while now() - t < 8 and F.http(n, 'health') is None: time.sleep(.05)
    return back
def rejoin():
    a = R.choice(F.N); back = away(a); nap(3, 9)
    for _ in range(R.randint(1, 4)):
        b = R.choice([n for n in F.N if n != a])
        if R.random() < .4: nb = away(b); nap(0, 2); back()
        else: back(); nap(0, 1.5); nb = away(b)
        a, back = b, nb; nap(.5, 5)
    back()
def alone():
    v = some(len(F.N) - 1); backs = [away(n) for n in v]; nap(8, 12); last = [n for n in F.N if n not in v][0]
    if R.random() < .5: backs.pop()(); nap(0, 2)
    backs.append(away(last)); R.shuffle(backs)
    for b in backs: nap(0, 2); b()
def blackout(): note('blackout'); off(F.all); v = F.all[:]; R.shuffle(v); [(F.start(n), nap(0, .6)) for n in v]; nap(3, 8)
def mpower(): v = R.sample(F.M, R.choice([1, 2])) + some(1); note('mpower', v); off(v); nap(0, 2); F.start(*v)
def lasting():
    if not F.whole(30): note('NOT WHOLE', F.cli('status'))
    nap(1, 2); undo = []; keep = R.choice(F.N); bad = [n for n in F.N if n != keep]; R.shuffle(bad); bad = bad[:F.replicas - 1]; m = R.choice([lead(), R.choice(F.M)])
    def c(src, dst, both): how = R.choice(['drop', 'drop', 'meta l4proto tcp reject with tcp reset']); note('lasting cut', src, dst, both, how[:4]); x = F.cut(src, dst, both, how); undo.append(lambda: F.heal(x))
    for n in bad[:R.choice([1, 2, 2, 4])] + [m] * R.randint(0, 1):
        w = R.randrange(7); others = R.sample([x for x in F.all + ['c'] if x != n], R.randint(1, len(F.all)))
        if w == 0: note('lasting kill', n); F.kill(n); undo.append(lambda n=n: F.start(n))
        elif w == 1: note('lasting pause', n); F.sig(signal.SIGSTOP, n); undo.append(lambda n=n: F.sig(signal.SIGCONT, n))
        elif w == 2: f = R.choice(['disk_stalled', 'disk_full']); note('lasting', f, n); F.fault(n, **{f: True}); undo.append(lambda n=n: F.fault(n))
        elif w == 3: c([n], others, False)
        elif w == 4: c(others, [n], False)
        else: c([n], others, True)
        nap(0, .5)
    time.sleep(19); note('undo'); [u() for u in undo]
def roll():
    while not all(F.http(n, 'ready') is not None for n in F.N) and now() < end + 30: time.sleep(.05)
    n = R.choice(F.N); note('roll', n); F.term(n) if R.random() < .5 else F.kill(n); F.wipe(n); F.reboot(n); F.start(n)
    if R.random() < .5: nap(.5, 3); R.choice([pause, reset, mkill, kill])()
    while F.http(n, 'ready') is None and now() < end + 30: time.sleep(.02)
    return 1
def move():
    v = some(); note('move', v); (F.kill(*v) if R.random() < .6 else [F.term(n) for n in v])
    for n in v: F.port[n] = R.choice([20000, 20100, 20200, 20300])
    F.start(*v); nap(0, 2); R.choice([pause, kill, mkill, lambda: nap(1, 3)])()
def mwipe():
    if not F.whole(20) or not all(F.http(m, 'ready') is not None for m in F.M): return
    m = R.choice([lead(), R.choice(F.M)]); note('mwipe', m); F.kill(m); F.wipe(m); F.start(m); small()
def mslow():
    m = lead(); w = R.choice([dict(disk_stalled=True), dict(disk_full=True), dict(wall_offset_millis=R.choice([-1, 1]) * 10**8), dict(sync_nanos=300 * 10**6)]); note('mslow', m, w); F.fault(m, **w); small(); F.fault(m)
def unlink():
    if not F.whole(20): return
    n = R.choice(F.N); fs = [p for p in glob.glob(F.dir(n) + '/**', recursive=True) if os.path.isfile(p)]; fs = R.sample(fs, R.choice([1, 2, len(fs)])); note('unlink', n, [os.path.basename(p) for p in fs][:3])
    for p in fs:
        try: os.remove(p)
        except OSError: pass
    pause(); nap(1, 3); F.kill(*F.N); F.start(n); nap(1, 4); F.start(*F.N); F.whole(30)
kinds = A.get('kinds', 'kill,killall,reboot,power,term,termkill,pause,stutter,mkill,cut,partial,relay,wipe,old,slow,drain,reset,cpause,burst,rejoin,rejoin,rejoin,alone').split(',')
kinds = [k for k in kinds if k not in A.get('no', '').split(',')]
end = now() + I('secs', 120); died = []
while now() < end:
    if globals()[R.choice(kinds)](): continue
    for n in F.all:
        if not F.up(n): note('DIED', n, F.p[n].returncode); died.append(n); F.start(n)
    nap(0, 3)
    if I('calm', 0) and not F.whole(40): note('NOT WHOLE', F.cli('status'))
note('calm'); w = F.whole(45); say('whole', w, '' if w else F.cli('status'))
say(F.tell('stop')); time.sleep(6); last = F.final()
for _ in range(0 if 'null' in last else 15):
    time.sleep(1); x = F.final()
    if x == last: break
    last = x
code, text = F.check(window=I('window', 280)); print(text); differs = []
if F.replicas > 1 and 'null' not in last:
    for v in ([[x for x in F.N if x != n] for n in F.N] if len(F.N) <= F.replicas else [some(F.replicas - 1) for _ in range(4)]):
        F.sig(signal.SIGSTOP, *v); t = now(); x = F.final(); took = now() - t; F.sig(signal.SIGCONT, *v)
        if x != last or took > 15: differs.append(v); say('DIFFERS without', v, x.count('null'), took); open(root + '/final.' + v[0], 'w').write(x)
        F.whole(25)
    open(root + '/final', 'w').write(last); c2, text = F.check(window=I('window', 280)); code |= c2
al = [x for x in F.grep('ALARM|Exception|FATAL|ERROR') if 'AssertionError' not in x and '\tat ' not in x]
for k, c in collections.Counter(re.sub(r'\d+', 'N', x)[:260] for x in al).most_common(10): print('  alarm', c, k)
say('RESULT', seed, A, 'faults', len(ev), 'died', died, 'whole', w, 'differs', differs, text.strip().splitlines()[-1])
if not code and not differs: [os.remove(p) for p in glob.glob(root + '/history?') + [root + '/final']]
sys.exit(1 if code or differs else 0)

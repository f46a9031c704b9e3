"""A cluster of the chain service on machines of their own, with recording clients and faults."""
import os, random, sys, zipfile
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path[:0] = [HERE + '/../../rigs/machines', HERE]
from machines import *
import machines
class Chains(Site):
    verdict = 'drop'
    def __init__(s, service='StoredChain', source='chain', fault_files=True, heap='400m', slow_reads=False, **more):
        super().__init__(**more); s.cls, s.rec = s.root + '/cls', s.root + '/rec'; os.mkdir(s.rec)
        shutil.copytree(f'{HERE}/{source}', s.root + '/src')
        if 'api/Eraser.class' not in str(zipfile.ZipFile(LIB + '/understudy-api.jar').namelist()): sh(f"sed -i 's/store.eraseKey();//' {s.root}/src/*.java")  # up to 0.6
        sh(f"javac -J-XX:TieredStopAtLevel=1 -parameters -cp '{LIB}/*' -d {s.cls} {s.root}/src/*.java")
        s.node_opts = ['--service', service, '--classpath', s.cls] + list(more.get('node_opts', ())); s.fault_files, s.deaf, s.heap, s.drivers, s.slow_reads = fault_files, set(), heap, [], slow_reads
        if slow_reads: sh(f'gcc -O2 -shared -fPIC -o {s.root}/slowdisk.so {HERE}/slowdisk.c')
    def ip(s, n): return '10.9.0.%d' % (int(n[1:]) + {'m': 10, 'n': 100, 'c': 200}[n[0]])
    def start(s, *names, init=False):
        for n in names:
            old = dict(ENV); more = []
            if s.fault_files: s.fault(n); more = ['--faults', f'{s.root}/shm/{n}.json']
            if n[0] == 'n': ENV['UNDERSTUDY_OPTS'] = '-Xmx%s %s' % (s.heap, os.environ.get('NODE_JVM', '-XX:TieredStopAtLevel=1 -XX:CICompilerCount=1'))
            if n[0] == 'n' and s.slow_reads: ENV.update(LD_PRELOAD=s.root + '/slowdisk.so', SLOWDISK=f'{s.root}/shm/{n}.disk')
            super().start(n, init=init, more=more); ENV.clear(); ENV.update(old)
    def fault(s, n, **keys):
        f = f'{s.root}/shm/{n}.json'; json.dump(keys, open(f + '.new', 'w')); os.rename(f + '.new', f)
    def disk(s, n, read_us=0, sync_us=0):
        f = f'{s.root}/shm/{n}.disk'; open(f + '.new', 'w').write('%d %d\n' % (read_us, sync_us)); os.rename(f + '.new', f)
    def lose_power(s, *names):
        live = [n for n in names if s.up(n)]
        if s.fault_files:
            for n in live: s.fault(n, power_off=True)
            until(lambda: all(os.path.exists(f'{s.root}/shm/{n}.json.off') for n in live), 5, .01)
        s.power_off(*names)
        for n in live:
            if os.path.exists(f'{s.root}/shm/{n}.json.off'): os.remove(f'{s.root}/shm/{n}.json.off')
    def deafen(s, these, to, percent=100):
        rules = 'table ip cut { chain in { type filter hook input priority 0; ip saddr { %s } %s; }; }' % (', '.join(map(s.ip, to)), s.verdict if percent == 100 else 'numgen random mod 100 < %d drop' % percent)
        ps = [subprocess.Popen(s.enter(n) + ['nft', rules]) for n in these]; s.deaf |= set(these)
        if any(p.wait() for p in ps): give_up('nft failed')
    def cut(s, a, b): s.deafen(a, b); s.deafen(b, a)
    def mend(s):
        for p in [subprocess.Popen(s.enter(n) + ['nft', 'delete table ip cut']) for n in s.deaf]: p.wait()
        s.deaf = set()
    def boot(s):
        s.start(*s.M, *s.N, init=True)
        if not s.whole(90): give_up('the cluster did not start: ' + s.log('n0')[-800:])
        say('the cluster serves'); return s
    def java(s, machine, main, *a, props=()):
        p = subprocess.Popen(s.enter(machine) + ['java', '-Xmx900m', '-XX:+UseSerialGC', '-XX:TieredStopAtLevel=1', *props, '-cp', f'{LIB}/*:{s.cls}', main, *map(str, a)], stdout=open(f'{s.root}/{machine}.log', 'a'), stderr=subprocess.STDOUT)
        s.extra.append(p); return p
    def drive(s, mode, i, arg=0, props=()): return s.java('c%d' % i, 'Drive', mode, s.addr, s.rec, i, arg, props=props)
    def stats(s, since):
        """For each client: the calls that have ended since then, and the longest wait in seconds."""
        out = []
        for f in sorted(glob.glob(s.rec + '/stat*')):
            rows = [list(map(int, l.split())) for l in open(f) if l.endswith('\n')]; rows = [r for r in rows if r[0] / 1e6 > since] or rows[-1:]
            out.append((rows[-1][1] - rows[0][1], round(max(max(r[3:]) for r in rows) / 1e6, 1)))
        return out
class Caller:
    """One process of notes/Caller.java, on a machine of its own."""
    def __init__(c, s, machine):
        c.p = subprocess.Popen(s.enter(machine) + ['java', '-Xmx300m', '-XX:+UseSerialGC', '-XX:TieredStopAtLevel=1', '-cp', f'{LIB}/*:{s.cls}', 'Caller', s.addr],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(f'{s.root}/{machine}.log', 'a'), text=True)
        s.extra.append(c.p)
        if c.read() != 'ready': give_up('a client did not start: ' + s.log(machine)[-500:])
    def send(c, *words): print(*words, file=c.p.stdin, flush=True)
    def read(c): return c.p.stdout.readline().strip()
    def ask(c, *words): c.send(*words); return c.read()

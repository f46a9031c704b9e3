"""A fleet made by `cluster up --hosts` with TLS: five managers' machines, and machines of two nodes in six racks and three zones.
Clients get sessions of their own, as the servers do, since Linux shares busy cores out by session."""
import os, sys
HERE = os.path.dirname(os.path.abspath(__file__)); sys.path.insert(0, HERE + '/../../rigs/machines')
from fleet import *
from judge import judge
import collections, ssl
HOME = os.path.dirname(os.path.dirname(os.path.realpath(LAUNCHER)))
JARS = os.path.realpath(HOME + '/lib' if os.path.isdir(HOME + '/lib') else HOME + '/target/launcher/current/lib') + '/*'
class Racks(Fleet):
    def __init__(s, machines=12, nodes=24, racks=6, partitions=600, replicas=3, keys=3000, up=()):
        super().__init__(nodes=machines, partitions=partitions, replicas=replicas)
        s.nodes, s.racks, s.keys, s.phases, s.stalls, s.tls, s.classes = nodes, racks, keys, [], [], s.root + '/keys', s.root + '/classes'
        sources = [f'{HERE}/../../rigs/ledger/ledger/{c}.java' for c in ('Ledger', 'Base', 'StoreLedger')]
        subprocess.run(['javac', '-proc:none', '-nowarn', '-parameters', '-cp', JARS, '-d', s.classes, HERE + '/../../rigs/ledger/ledger/Recorder.java', *sources], check=True)
        subprocess.run([LAUNCHER, 'keys', s.tls, '--nodes', '64'], check=True, capture_output=True)
        s.context = ssl.create_default_context(cafile=s.tls + '/ca.pem'); s.context.check_hostname = False
        s.context.load_cert_chain(s.tls + '/operator.pem', s.tls + '/operator.key')
        # Fixed neighbours: a lost machine is silent, as behind a router, and the kernel's shared table cannot overflow.
        mac = lambda n: '02:00:00:00:01:%02x' % int(s.ip(n).split('.')[3])
        known = lambda dev: ''.join(f'neigh replace {s.ip(n)} lladdr {mac(n)} dev {dev} nud permanent\n' for n in s.M + s.N)
        for n in s.M + s.N: subprocess.run(s.enter(n) + ['ip', '-b', '-'], input=f'link set eth0 address {mac(n)}\n' + known('eth0'), text=True, check=True)
        subprocess.run(['ip', '-b', '-'], input=known('br0'), text=True, check=True)
        hosts = ','.join([s.ip(m) for m in s.M] + ['%s/%d' % (s.ip(n), i % racks) for i, n in enumerate(s.N)])
        ups = [s.cluster(n, 'up', '--index', i, '--hosts', hosts, '--manager-hosts', 5, '--managers', 5, '--nodes', nodes, '--racks', racks, '--zones', 3,
                         '--partitions', partitions, '--replicas', replicas, '--tls', s.tls, '--port', PORT, '--http-port', HTTP, '--small', '--jvm=-Xmx512m',
                         '--jvm=-XX:TieredStopAtLevel=1', '--service', 'StoreLedger', '--classpath', s.classes, '--timeout', 150, *up) for i, n in enumerate(s.M + s.N)]
        if any([p.wait() for p in ups]): give_up('the cluster did not start: ' + s.log('n0')[-800:])
        s.gateway(); say('the cluster serves', *s.state())
    @property
    def addr(s): return ','.join('%s:%d' % (s.ip(m), PORT + i) for i, m in enumerate(s.M))
    def rack(s, r): return s.N[r::s.racks]
    def cluster(s, n, verb, *more):
        """Starts a `cluster` command on that machine."""
        with open(f'{s.root}/{n}.log', 'a') as f:
            print('---', time.strftime('%T'), verb, *more[:2], file=f, flush=True)
            p = subprocess.Popen(s.enter(n) + ['unshare', '-m', 'sh', '-c', f'mount --bind {s.root}/shm/{n} /dev/shm && exec "$@"', 'sh', LAUNCHER, 'cluster', verb, '--dir', s.dir(n), *map(str, more)],
                                 stdout=f, stderr=f, stdin=subprocess.DEVNULL, env=ENV, start_new_session=True)
        s.extra.append(p); return p
    def spawn(s, *a): return super().spawn(*a, '--tls', s.tls)
    def gateway(s):
        if s.gw: s.gw.kill(); s.gw.wait()
        with open(s.root + '/gw.log', 'a') as f:
            s.gw = subprocess.Popen([LAUNCHER, 'gateway', *unordered_writes(LAUNCHER), '--cluster', s.addr, '--port', str(GATEWAY), '--loops', '1', '--tls', s.tls], stdout=f, stderr=f, env=ENV, start_new_session=True)
        s.extra.append(s.gw)
    def pids(s, *names):
        """All processes in those machines' networks, which only this rig enters."""
        nets, found = {'net:[%d]' % os.stat(s.net[n]).st_ino for n in names}, []
        for p in filter(str.isdigit, os.listdir('/proc')):
            try: found += [int(p)] * (os.readlink(f'/proc/{p}/ns/net') in nets)
            except OSError: pass
        return found
    def servers(s, *names):
        live = s.pids(*names)
        return {p['name']: p['pid'] for n in names for p in json.load(open(s.dir(n) + '/cluster.json'))['processes'] if p['pid'] in live}
    def send(s, g, pids):
        for p in pids:
            try: os.kill(p, g)
            except ProcessLookupError: pass
    def sig(s, g, *names): s.send(g, s.pids(*names))
    def stop(s, g, *names): s.send(g, s.servers(*names).values()); until(lambda: not s.servers(*names), 40)
    def power_off(s, *names):
        subprocess.run(['ip', '-b', '-'], input=''.join(f'link set v{n} nomaster\n' for n in names), text=True, check=True)
        s.pause(*names); until(lambda: s.sig(signal.SIGKILL, *names) or not s.pids(*names), 20); s.forget_proofs(*names)
    def start(s, *names, more=()):
        for n in names: sh(f'ip link set v{n} master br0')
        for n, p in [(n, s.cluster(n, 'up', '--timeout', 0, *more)) for n in names]:
            if p.wait(): say('`cluster up` failed on', n, s.log(n)[-400:])
    def leader(s):
        for m in sorted(s.M, key=lambda m: m != getattr(s, 'led', None)):
            try:
                opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=s.context))
                text = opener.open('https://%s:%d/metrics' % (s.ip(m), HTTP + int(m[1:])), timeout=1).read().decode()
            except Exception: continue
            x = {re.sub(r'^understudy_|\{.*', '', l.split()[0]): float(l.split()[-1]) for l in text.splitlines() if l and l[0] != '#'}
            if x.get('manager_leader') == 1: s.led = m; return m, x
        return None, {}
    def state(s): m, x = s.leader(); return m, {k: x.get(k) for k in ('nodes_up', 'partitions_serving', 'partitions_under_replicated', 'partitions_alone', 'reconfigurations_total')}
    def settle(s, limit=150):
        t = now(); good = s.whole(limit, s.nodes); say('   whole after %.0f s' % (now() - t) if good else '   NOT WHOLE\n' + s.cli('status', '--nodes', show=False)[1]); return good
    def phase(s, name): s.phases.append((name, now())); say('==', name, time.strftime('%T'))
    def tell(s, recorders, line):
        for r in recorders: print(line, file=r.stdin, flush=True)
        return [r.stdout.readline().strip() for r in recorders]
    def load(s, rate=500, more=()):
        s.records = [f'{s.root}/record-{i}' for i in range(3)]
        s.recorders = [subprocess.Popen(['java', '-Xmx1g', '-XX:TieredStopAtLevel=1', f'-Dkeys={s.keys}', f'-Drate={rate}', f'-Dskew={1 + 3 * i}', '-Dbig=300', '-Dslow=3', *more, '-cp', f'{JARS}:{s.classes}',
                                         'Recorder', s.addr, s.records[i], str(i + 1), s.tls], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(f'{s.root}/recorder{i}.log', 'w'), text=True, start_new_session=True) for i in range(2)]
        s.extra += s.recorders
        if any(r.stdout.readline().strip() != 'ready' for r in s.recorders): give_up('no load: ' + s.log('recorder0')[-500:])
        s.w = subprocess.Popen([sys.executable, '-B', HERE + '/redis_recorder.py', str(GATEWAY), s.tls, s.records[2], str(s.keys)], start_new_session=True); s.extra.append(s.w)
        threading.Thread(target=s.watch_host, daemon=True).start(); s.phase('warming up'); time.sleep(15); return s
    def watch_host(s):
        """Notes how long a sync takes and how busy the cores are, to tell a starved host from a slow failover."""
        cores, fd = {'cpu%d' % c for c in os.sched_getaffinity(0)}, os.open(s.root + '/probe', os.O_CREAT | os.O_WRONLY)
        while True:
            t = now(); os.pwrite(fd, b'x', 0); os.fdatasync(fd); rows = [list(map(int, l.split()[1:9])) for l in open('/proc/stat') if l.split()[0] in cores]
            s.stalls.append((t, now() - t, sum(r[3] + r[4] for r in rows), sum(map(sum, rows)))); time.sleep(.2)
    def by_rack(s, names):
        s.marks = {n: len(s.log(n)) for n in s.M + s.N}
        return {n: s.cluster(n, 'restart', '--by-rack') for n in names if not time.sleep(.3)}
    def restarting(s): return {g for n in s.M + s.N for g in re.findall(r'Restarting (.*) \(', s.log(n)[s.marks[n]:])}
    def verdict(s):
        """Ends the load, and checks its record. Returns what is wrong, and the longest wait that began in each phase."""
        s.phase('the end'); s.w.terminate(); left = s.tell(s.recorders, 'stop'); s.w.wait(); time.sleep(12)
        s.tell(s.recorders[:1], f'final {s.root}/final'); time.sleep(2); say(s.cli('status', show=False)[1])
        for r in s.recorders: r.stdin.close(); r.wait()
        s.sig(signal.SIGKILL, *s.net)
        wrong, counts, waits = judge(s.records, s.root + '/final'); longest = {}
        if set(left) != {'stopped 0'}: wrong['calls never ended'] = left
        for (name, a), (_, b) in zip(s.phases, s.phases[1:]):
            w, t, k = max([(t1 - t0, t0, k) for t0, t1, k in waits if a - .1 <= t0 < b - .1], default=(.2, a, None)); longest[name] = max(w, longest.get(name, 0))
            host = [x for x in s.stalls if t - .5 <= x[0] + x[1] and x[0] <= t + w + .5] or [(0, 0, 0, 0)]
            say('%5.1f s at +%.1f, key k%s; meanwhile slowest sync %.2f s, cores %d%% idle: %s' % (w, t - a, k, max(x[1] for x in host), 100 * (host[-1][2] - host[0][2]) / max(1, host[-1][3] - host[0][3]), name))
        alarms = collections.Counter(re.sub(r'\d+', 'N', l.strip())[:260] for f in glob.glob(s.root + '/*/logs/*.log') for l in open(f, errors='replace') if re.search('ALARM|ERROR|^Exception', l))
        for line, count in alarms.most_common(12): say(count, 'times:', line)
        for kind, cases in wrong.items(): say('WRONG:', kind, len(cases), cases[:4])
        say(counts); return wrong, longest
    def close(s):
        if not os.path.isdir(s.root): return
        until(lambda: s.sig(signal.SIGKILL, *s.net) or not s.pids(*s.net), 20)
        for f in glob.glob(s.root + '/*/logs/*.log'): shutil.copy(f, s.root)
        for f in glob.glob(s.root + '/record-?') + glob.glob(s.root + '/final'): os.rename(f, f + '.log')
        super().close()

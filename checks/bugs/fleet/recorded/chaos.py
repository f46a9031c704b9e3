"""chaos.py LAUNCHER seed=1 secs=300 faults=a,b: overlapping faults and operators' changes under the recorded load.
Each round strikes one zone, and adds a fault that loses no disk anywhere. All is mended after `hold` seconds, so read the waits beside that."""
import random
from racks import *
O = dict(seed=1, secs=300, machines=12, nodes=24, racks=6, partitions=900, replicas=3, keys=3000, rate=500, hold=20, second=70, up='',
         faults='wipe,pause,cut,deaf,term,kill,flap,apart,drain,remove,manager,blackout,killall,flip,image,power,stall,clock,mute,two,rest-apart,rest-deaf,swap')
for word in sys.argv[2:]: k, v = word.split('=', 1); O[k] = type(O[k])(v)
R = random.Random(O['seed']); S = Racks(**{k: O[k] for k in ('machines', 'nodes', 'racks', 'partitions', 'replicas', 'keys')}, up=['--faults', *O['up'].split()])
S.load(O['rate'], os.environ.get('LOAD', '').split()); ALL, stuck, end = S.M + S.N, [], now() + O['secs']
def nodes_of(*names): return [d for n in names for d in glob.glob(S.dir(n) + '/node-*')]
def conditions(names, **values):
    files = ['%s/faults/%s.json' % (S.dir(n), p.replace(':', '-')) for n in names for p in S.servers(n)]
    healthy = dict(loss=0, delay_nanos=0, link_mbit=0, sync_nanos=0, disk_stalled=False, disk_full=False, drift_ppm=0, wall_offset_millis=0, power_off=False)
    for name in files:
        with open(name + '.new', 'w') as f: json.dump({**healthy, **values}, f)
        os.rename(name + '.new', name)
    return files
def power_off(*names):
    """Also loses what was not synced."""
    files = conditions(names, power_off=True)
    if not until(lambda: all(os.path.exists(f + '.off') for f in files), 3, .02): say('   not every process dropped its unsynced writes')
    S.power_off(*names)
    for f in files: os.remove(f)
for fault in O['faults'].split(',') * 100:
    if now() > end: break
    z = R.randrange(3); these = R.choice([S.zone(z), S.rack(z)]); others = [n for n in ALL if n not in these]; jobs = []
    second = R.choice(['leader', 'kill', 'pause', 'term', 'gateway']) if R.randrange(100) < O['second'] else None
    S.phase('%s %s + %s' % (fault, ','.join(these), second)); began = now()
    if fault in ('drain', 'remove'):
        n = R.choice([n for n in S.N if n not in these and len(S.servers(n)) >= O['nodes'] // O['machines']]); node = R.choice(list(S.servers(n))); say('  ', node)
        jobs.append(S.cluster(n, 'remove', node) if fault == 'remove' else S.spawn('drain', node)); S.nodes -= fault == 'remove'; time.sleep(R.uniform(1.5, 3)); power_off(*these)
    if fault == 'grow':
        S.start(*S.N, more=['--nodes', O['nodes'] + O['racks']]); O['nodes'] += O['racks']; S.nodes += O['racks']; time.sleep(5); began = now(); power_off(*these)
    if fault == 'manager':
        m = S.led; jobs.append(S.cluster(m, 'replace-manager', 'manager:' + m[1:])); time.sleep(R.uniform(1, 3)); these = S.rack(z); power_off(*these)
    if fault in ('wipe', 'power', 'flip'): power_off(*these)
    if fault == 'wipe':
        for d in nodes_of(*these): shutil.rmtree(d)
    if fault == 'flip':
        for d in nodes_of(*these):
            files = [f for f in glob.glob(d + '/**', recursive=True) if os.path.isfile(f) and os.path.getsize(f) > 20000]
            for name in R.sample(files, min(2, len(files))):
                with open(name, 'r+b') as f: b = f.read().rstrip(b'\0') or b'\0'; at = R.randrange(len(b)); f.seek(at); f.write(bytes([b[at] ^ R.choice([4, 255])])); say('  ', name[len(S.root):], at, len(b))
    if fault == 'image':
        S.pause(*these); dirs = nodes_of(*these)
        for i, d in enumerate(dirs): sh(f'cp -a --sparse=always {d} {S.root}/image{i}')
        S.resume(*these); time.sleep(3); S.settle(); began = now(); power_off(*these)
        for i, d in enumerate(dirs): shutil.rmtree(d); os.rename(f'{S.root}/image{i}', d)
    if fault == 'stall': conditions(these, disk_stalled=True)
    if fault == 'clock': conditions(these, wall_offset_millis=R.choice([-1, 1, 1]) * 2 * 86400000)
    if fault == 'mute': S.cut(S.zone((z + 1) % 3, 'n'), S.M); time.sleep(R.choice([0, 6])); began = now(); power_off(*these)
    if fault == 'two': power_off(*S.zone(z), *S.zone((z + 1) % 3, 'n'))
    if fault == 'rest-apart': power_off(*S.zone(z)); S.cut(S.zone((z + 1) % 3, 'n'), S.zone((z + 2) % 3, 'n'))
    if fault == 'rest-deaf': power_off(*S.zone(z)); S.deafen(S.zone((z + 1) % 3, 'n'), S.zone((z + 2) % 3, 'n'))
    if fault == 'swap':
        a, b = S.zone(z, 'n'), S.zone((z + 1) % 3); S.cut(a, [n for n in ALL if n not in a]); time.sleep(10); S.mend(); began = now(); power_off(*b)
    if fault == 'pause': S.pause(*these)
    if fault == 'cut': S.cut(these, others)
    if fault == 'deaf': S.deafen(*R.sample([these, others], 2))
    if fault == 'apart': S.cut(S.zone(z), S.zone((z + 1) % 3))
    if fault == 'term': S.stop(signal.SIGTERM, *these)
    if fault == 'kill': S.stop(signal.SIGKILL, *these)
    if fault == 'killall': S.stop(signal.SIGKILL, *ALL); S.start(*others)
    if fault == 'blackout': power_off(*ALL); S.start(*ALL)
    if fault == 'flap':
        while now() < began + O['hold']:
            some = R.sample(ALL, R.randint(1, 5))
            if R.random() < .5: S.pause(*some); time.sleep(R.uniform(.1, 2)); S.resume(*some)
            else: S.deafen(some, R.sample(ALL, len(ALL) // 2)); time.sleep(R.uniform(.1, 2)); S.mend()
    time.sleep(R.choice([0, .5, 1, 3])); n = S.led if second == 'leader' else R.choice([n for n in others if n[0] == 'n'])
    if second == 'gateway': S.gateway()
    elif second == 'pause': S.pause(n); time.sleep(3); S.resume(n)
    elif second and not jobs and n not in these:
        say('  ', second, n); S.stop(signal.SIGTERM if second == 'term' else signal.SIGKILL, n)
        if second == 'leader': S.start(n)
    time.sleep(max(0, began + O['hold'] - now())); say('  ', *S.state())
    S.phase('   mended'); S.mend(); S.resume(*ALL); conditions(ALL)
    for n in ALL: sh(f'ip link set v{n} master br0')
    S.start(*[n for n in ALL if not S.servers(n)])
    for p in jobs:
        if not until(lambda: p.poll() is not None, 150) or p.returncode: stuck.append(fault); say('   THE COMMAND GAVE', p.poll(), S.grep('understudy: ')[-2:])
    if fault == 'drain': S.cli('undrain', node)
    if not S.settle(): stuck.append(fault); break
    if S.leader()[1].get('warnings'): say('  ', S.status().get('warnings'))
wrong, longest = S.verdict()
finish(wrong or stuck, 'longest wait %.1f s; wrong: %s; stuck: %s' % (max(longest.values()), list(wrong), stuck))

"""The machines of ../rigs/machines, with a service from this folder, and with options and an environment for each process."""
import os, sys
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, HERE + '/../../rigs/machines')
from fleet import *
ENV['UNDERSTUDY_OPTS'] += ' -XX:ActiveProcessorCount=2'
HOME = os.path.dirname(os.path.dirname(os.path.realpath(LAUNCHER)))
JARS = (HOME + '/lib' if os.path.isdir(HOME + '/lib') else HOME + '/target/launcher/current/lib') + '/*'
JAVA = os.environ['JAVA_HOME'] + '/bin/java' if 'JAVA_HOME' in os.environ else 'java'
def id_at(seconds): return str(uuid.UUID(int=int(seconds * 1000) << 80 | 7 << 76 | 2 << 62 | int.from_bytes(os.urandom(7), 'big')))
def answer(link, *words):
    """The reply, or an error's text behind a '-'."""
    try: return link.ask(*words)
    except Refusal as refusal: return '-' + str(refusal)
def write(link, *words, at=None): return answer(link, 'ID', id_at(at or time.time()), 'AFTER', 'NONE', *words)
def is_error(reply): return isinstance(reply, str) and reply.startswith('-')

class Own(Fleet):
    def __init__(s, managers=1, nodes=3, partitions=3, zones=False, **more):
        super().__init__(managers=managers, nodes=nodes, partitions=partitions, **more)
        s.zones, s.own, s.env, s.builds = zones, {}, {}, 0; signal.alarm(235)
    def build(s, folder, **changes):
        """Compiles lib/FOLDER. Each /*NAME*/ in its sources gives way to that text."""
        s.builds += 1; out = f'{s.root}/build{s.builds}'; os.makedirs(out + '/src')
        for file in glob.glob(f'{HERE}/{folder}/*.java'):
            open(f'{out}/src/{os.path.basename(file)}', 'w').write(re.sub(r'/\*([A-Z_]+)\*/', lambda m: changes.get(m[1], ''), open(file).read()))
        subprocess.run([JAVA + 'c', '-parameters', '-proc:none', '-cp', JARS, '-d', out + '/classes', *glob.glob(out + '/src/*.java')], check=True)
        return out + '/classes'
    def serve(s, service, classes): s.node_opts = ['--service', service, '--classpath', classes]; return s
    def start(s, *names, init=False, more=()):
        for n in names:
            with s.lock:
                usual = dict(ENV); ENV.update(s.env.get(n, {}))
                try: super().start(n, init=init, more=[*more, *s.own.get(n, ())])
                finally: ENV.clear(); ENV.update(usual)
    def roll(s):
        """Restarts the nodes in turn, as a supervisor would. Returns the node that has refused to start, if any."""
        for n in s.N:
            s.term(n); s.start(n)
            if not until(lambda: s.ready(n) or not s.up(n), 60): give_up(n + ' did not become ready')
            if not s.up(n): return n
            if not s.whole(60, len(s.N)): give_up('the cluster is not whole')
    def bad_disk(s, n):
        """Lets `rules` give that node a faulty disk (baddisk.c), from its next start."""
        library = s.root + '/baddisk.so'
        if not os.path.exists(library): subprocess.run(['gcc', '-O2', '-w', '-shared', '-fPIC', '-o', library, HERE + '/../../store/lib/baddisk.c', '-lpthread'], check=True)
        s.env[n] = {'LD_PRELOAD': library, 'BADDISK': f'{s.root}/{n}.rules'}
    def rules(s, n, *lines):
        open(s.root + '/new', 'w').write('\n'.join(lines) + '\n'); os.rename(s.root + '/new', f'{s.root}/{n}.rules')
    def fault(s, n, **faults):
        """Writes that process's fault file (docs/load.md). The first use must come before it starts."""
        json.dump(faults, open(s.root + '/new', 'w')); os.rename(s.root + '/new', f'{s.root}/{n}.json')
        if '--faults' not in s.own.setdefault(n, []): s.own[n] += ['--faults', f'{s.root}/{n}.json']
    def lines(s, name, calls):
        with open(f'{s.root}/{name}', 'w') as f: f.writelines(json.dumps({'method': c[0], 'args': c[1:]}) + '\n' for c in calls)
        return f.name

"""The rig, with the services in the folders beside this file, client programs, and a gateway that has its defaults."""
import rig
from rig import *
JAVA = jdk('java')

def uuid7(millis=None): return rig.uuid7(0 if millis is None else time.time() - millis / 1000)

class Fleet(rig.Fleet):
    def __init__(s, *shape, services=('StoredHub',), sources=('hub',), **how):
        super().__init__(*shape, sources=None, **how)
        s.services, s.classes, s.gateways = list(services), s.compile(*sources), 0
        for m in s.M: s.env[m]['UNDERSTUDY_OPTS'] = '-Xmx256m'
    def compile(s, *folders):
        return compile_into(s.root + '/classes-' + '-'.join(folders), *(f for d in folders for f in glob.glob(f'{HERE}/{d}/*.java')))
    def start(s, *names, init=False):
        s.service = ','.join(s.services); super().start(*names, init=init)
    def java(s, classes, *words, heap=400):
        """A client program, with pipes for its input and output."""
        with open(f'{s.root}/client.out', 'a') as f:
            s.extra.append(subprocess.Popen([JAVA, '-Xmx%dm' % heap, '-XX:+UseSerialGC', '-cp', JARS + ':' + classes, *map(str, words)],
                                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=f, text=True, bufsize=1))
        return s.extra[-1]
    def gateway(s, loops=1):
        s.gateways += 1
        return s.gateway_at(s.base + 90 + (s.gateways - 1) % 8, '--loops', str(loops))

def redis_py():
    """Goes on in a Python that has redis-py."""
    try: import redis; return redis
    except ImportError:
        other = os.environ.pop('REDIS_PY_PYTHON', None) or give_up('set REDIS_PY_PYTHON to a Python with redis-py')
        shutil.rmtree(TMP); os.execv(other, [other] + sys.argv)

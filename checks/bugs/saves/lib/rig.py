"""A small cluster of the service in box/ on loopback, with gateways and a RESP client."""
import atexit, glob, json, os, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", ".."))
from launchers import unordered_writes

sys.dont_write_bytecode = True
STARTED, T0, TMP = [], time.time(), tempfile.mkdtemp(prefix="repro-")


def kill(p):
    if p.poll() is None:
        p.kill()
    p.wait()


@atexit.register
def clean_up():
    for p in STARTED:
        kill(p)
    if os.environ.get("KEEP_LOGS") and os.path.isdir(f"{TMP}/logs"):
        shutil.copytree(f"{TMP}/logs", os.environ["KEEP_LOGS"], dirs_exist_ok=True)
    shutil.rmtree(TMP, ignore_errors=True)


def on_error(*error):
    traceback.print_exception(*error)
    clean_up()
    print("inconclusive: the script failed", flush=True)
    os._exit(2)


def finish(ok, figure):
    print(figure, flush=True)
    sys.exit(0 if ok else 1)


def give_up(why):
    print("inconclusive:", why, flush=True)
    sys.exit(2)


sys.excepthook = on_error
signal.signal(signal.SIGTERM, lambda *_: give_up("interrupted"))
signal.signal(signal.SIGALRM, lambda *_: give_up("no result in time"))
LAUNCHER = os.path.abspath(sys.argv[1] if len(sys.argv) > 1 else "bin/understudy")
subprocess.run([LAUNCHER, "--version"], stdout=subprocess.DEVNULL, check=True)  # builds a checkout
signal.alarm(235)
HOME = os.path.dirname(os.path.dirname(os.path.realpath(LAUNCHER)))
LIB = f"{HOME}/lib" if os.path.isdir(f"{HOME}/lib") else f"{HOME}/target/launcher/current/lib"
FIRST = int(os.environ.get("PORT_BASE", 22000))
for BASE in range(FIRST, FIRST + 960, 40):  # a free block of 40 loopback ports, whose last is held as its lock
    try:
        LOCK = socket.socket(); LOCK.bind(("127.0.0.1", BASE + 39)); LOCK.listen(); break
    except OSError:
        pass
else:
    give_up("no free ports")
HERE = os.path.dirname(os.path.abspath(__file__))
CONTROL = os.environ.get("CONTROL") == "1"
OPTS = "-XX:+UseSerialGC -Xms48m -Xmn16m -Xmx500m -XX:TieredStopAtLevel=1 -XX:CICompilerCount=1"
JAVA = os.path.join(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
os.mkdir(f"{TMP}/logs")


def say(*words):
    print(f"[{time.time() - T0:5.1f} s]", *words, flush=True)


def start(name, *args, opts=OPTS, before=()):
    with open(f"{TMP}/logs/{name}.log", "ab") as out:
        p = subprocess.Popen([*before, LAUNCHER, *map(str, args)], stdin=subprocess.DEVNULL, stdout=out, stderr=out,
                             env={**os.environ, "UNDERSTUDY_OPTS": opts})
    STARTED.append(p)
    return p


def program(*command, env=None):
    """A client program, with pipes for its input and output."""
    with open(f"{TMP}/logs/program.log", "ab") as errors:
        p = subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors,
                             text=True, bufsize=1, env=env)
    STARTED.append(p)
    return p


def log(name):
    return open(f"{TMP}/logs/{name}.log", errors="replace").read()


def cli(*args, timeout=60):
    try:
        r = subprocess.run([LAUNCHER, *map(str, args)], capture_output=True, text=True, timeout=timeout,
                           env={**os.environ, "UNDERSTUDY_OPTS": OPTS})
        return r.returncode, r.stdout + r.stderr
    except subprocess.TimeoutExpired as late:
        return 124, ((late.stdout or b"") + (late.stderr or b"")).decode()


def until(test, seconds, pause=0.2):
    """The seconds until test() held, or None."""
    begun = time.time()
    while time.time() - begun < seconds:
        if test():
            return round(time.time() - begun, 1)
        time.sleep(pause)


def javac(name, *sources, classpath=f"{LIB}/*"):
    out = f"{TMP}/{name}"
    subprocess.run([JAVA + "c", "-proc:none", "-nowarn", "-parameters", "-cp", classpath, "-d", out, *sources], check=True)
    return out


def npm(*packages):
    """Installs Node.js libraries, unless NODE_PATH names a folder that has them, and returns the environment."""
    if "NODE_PATH" in os.environ:
        return dict(os.environ)
    if subprocess.run(["npm", "install", "--prefix", f"{TMP}/js", *packages], capture_output=True).returncode:
        give_up("npm could not install " + " ".join(packages))
    return {**os.environ, "NODE_PATH": f"{TMP}/js/node_modules"}


def maven(group, artifact, version):
    """Fetches a Java library, and returns its class path."""
    os.mkdir(folder := f"{TMP}/{artifact}")
    open(f"{folder}/pom.xml", "w").write(
        "<project><modelVersion>4.0.0</modelVersion><groupId>x</groupId><artifactId>x</artifactId><version>1</version>"
        f"<dependencies><dependency><groupId>{group}</groupId><artifactId>{artifact}</artifactId>"
        f"<version>{version}</version></dependency></dependencies></project>")
    if subprocess.run(["mvn", "-q", "-B", "dependency:copy-dependencies", "-DoutputDirectory=jars"], cwd=folder,
                      capture_output=True).returncode:
        give_up("Maven could not fetch " + artifact)
    return f"{folder}/jars/*"


def uuid7(seconds_ago=0):
    t, r = "%012x" % int((time.time() - seconds_ago) * 1000), os.urandom(9).hex()
    return f"{t[:8]}-{t[8:]}-7{r[:3]}-9{r[3:6]}-{r[6:]}"


class Resp:
    def __init__(self, port, timeout=35, host="127.0.0.1"):
        self.sock = socket.create_connection((host, port), timeout)
        self.file = self.sock.makefile("rb")

    def send(self, *commands):
        parts = []
        for words in commands:
            words = [w if isinstance(w, bytes) else str(w).encode() for w in words]
            parts += [b"*%d\r\n" % len(words)] + [b"$%d\r\n%s\r\n" % (len(w), w) for w in words]
        self.sock.sendall(b"".join(parts))

    def read(self):
        line = self.file.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2].decode()
        if kind == b"_" or (kind in b"$*" and rest == "-1"):
            return None
        if kind == b"$":
            return self.file.read(int(rest) + 2)[:-2].decode(errors="surrogateescape")
        if kind in b"*%":
            return [self.read() for _ in range(int(rest) * (2 if kind == b"%" else 1))]
        return int(rest) if kind == b":" else line[:-2].decode()

    def many(self, commands):
        self.send(*commands)
        return [self.read() for _ in commands]

    def ask(self, *words):
        return self.many([words])[0]

    def close(self):
        self.file.close(); self.sock.close()


class Cluster:
    """Managers at BASE+0.., nodes at BASE+10.., gateways at BASE+30.."""

    def __init__(self, managers=1, nodes=3, partitions=12, service="Boxes", sources=f"{HERE}/box", settings=(), replicas=3):
        self.size, self.port, self.m, self.n, self.g = (managers, nodes, partitions, replicas), BASE + 30, {}, {}, {}
        self.address = ",".join(f"127.0.0.1:{BASE + i}" for i in range(managers))
        self.classes = javac("service", *glob.glob(f"{sources}/*.java"))
        self.service = ["--service", service, "--classpath", self.classes]
        self.settings = [word for each in settings for word in ("--set", each)]

    def manager(self, i, init=False):
        more = ("--init", "--nodes", self.size[1], "--partitions", self.size[2], "--replicas", self.size[3]) if init else ()
        self.m[i] = start(f"m{i}", "manager", "--id", i, "--dir", f"{TMP}/m{i}", "--port", BASE + i,
                          "--managers", self.address, *self.settings, *more)

    def node(self, i, port=None, **how):
        self.n[i] = start(f"n{i}", "node", "--id", i, "--rack", i % 3, "--dir", f"{TMP}/n{i}", "--port", port or BASE + 10 + i,
                          "--loops", 1, "--managers", self.address, *self.service, *self.settings, **how)

    def gateway(self, i=0, wait=True, **how):
        self.g[i] = start(f"g{i}", "gateway", *unordered_writes(LAUNCHER), "--cluster", self.address, "--port", self.port + i, "--loops", 1, **how)
        if wait and until(lambda: self.ask("PING", gateway=i) == "+PONG", 40, 0.05) is None:
            give_up("set-up failed: no gateway\n" + log(f"g{i}"))

    def up(self, gateway=True):
        for i in range(self.size[0]):
            self.manager(i, init=i == 0)
        for i in range(self.size[1]):
            self.node(i)
        if until(self.whole, 60) is None:
            give_up("set-up failed: the cluster did not start\n" + log("m0") + log("n0"))
        if gateway:
            self.gateway()
        say("the cluster serves")
        return self

    def status(self):
        return cli("status", "--cluster", self.address)[1]

    def whole(self, nodes=None):
        nodes, count = nodes or self.size[1], self.size[2]
        return re.search(rf"\b{nodes} of \d+ nodes up, {count} of {count} partitions serving, 0 under", self.status())

    def ask(self, *words, timeout=5, gateway=0):
        try:
            return Resp(self.port + gateway, timeout).ask(*words)
        except OSError as failure:
            return f"-NO ANSWER {failure}"

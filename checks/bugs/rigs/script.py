"""What every rig needs: the script's verdict, its scratch folder, and the processes that end with it.

The first argument is the launcher. WORK names the parent of the scratch folder, which KEEP leaves in place. KEEP_LOGS
names a folder that gets the logs, PORT_BASE the first port, and LIMIT the seconds after which the script gives up.
"""
import atexit, contextlib, functools, glob, json, os, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time
import traceback, urllib.error, urllib.request, uuid

sys.dont_write_bytecode = True
sys.path.append(os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from launchers import no_state_check, unordered_writes

now = time.monotonic
T0 = time.time()
CONTROL = os.environ.get("CONTROL") == "1"
SMALL_JVM = "-XX:+UseSerialGC -Xms48m -Xmn16m -Xmx%dm -XX:TieredStopAtLevel=1 -XX:CICompilerCount=1"
TMP = os.path.realpath(tempfile.mkdtemp(prefix="case-", dir=os.environ.get("WORK")))
STARTED, MOUNTS, _port_locks, _waits_for_threads = [], [], [], True
os.mkdir(f"{TMP}/logs")


def kill(p):
    if p.poll() is None:
        p.kill()
    p.wait()


@atexit.register
def _clean_up():
    for p in STARTED:
        kill(p)
    if os.environ.get("KEEP_LOGS"):
        shutil.copytree(f"{TMP}/logs", os.environ["KEEP_LOGS"], dirs_exist_ok=True)
    for link in glob.glob(f"/dev/shm/understudy-{os.getuid()}/*.directory"):
        if os.path.realpath(link).startswith(TMP + "/"):
            for proof in glob.glob(link.removesuffix(".directory") + "*"):
                with contextlib.suppress(OSError):
                    os.remove(proof)
    for mount in MOUNTS:
        subprocess.run(["umount", "-l", mount], stderr=subprocess.DEVNULL)
    if not os.environ.get("KEEP"):
        shutil.rmtree(TMP, ignore_errors=True)


def leave_at_once(code, figure):
    atexit._run_exitfuncs()
    print(figure, flush=True)
    os._exit(code)


def abandon_threads():
    """From now on a verdict ends the script, whichever thread gives it, and whichever still run."""
    global _waits_for_threads
    _waits_for_threads = False


def leave(code, figure):
    if not _waits_for_threads:
        leave_at_once(code, figure)
    print(figure, flush=True)
    sys.exit(code)


def finish(right, figure):
    leave(0 if right else 1, figure)


def give_up(why):
    leave(2, f"inconclusive: {why}")


def on_error(*error):
    traceback.print_exception(*error)
    leave_at_once(2, "inconclusive: the script failed")


def limit_time(seconds):
    signal.alarm(int(os.environ.get("LIMIT", seconds)))


def say(*words):
    print(f"[{time.time() - T0:5.1f} s]", *words, flush=True)


def seconds_until(test, limit, pause=0.2):
    """None if test() did not hold in time, and never 0."""
    begun = now()
    while now() - begun < limit:
        if test():
            return max(0.01, round(now() - begun, 1))
        time.sleep(pause)


def until(test, limit, pause=0.2):
    return seconds_until(test, limit, pause) is not None


def lib_of(launcher):
    home = os.path.dirname(os.path.dirname(os.path.realpath(launcher)))
    for place in f"{home}/lib", f"{home}/target/launcher/current/lib", f"{home}/cli/target/lib":
        if os.path.isdir(place):
            return os.path.realpath(place)
    give_up(f"no jars beside {launcher}")


def jdk(tool):
    return os.path.join(os.environ["JAVA_HOME"], "bin", tool) if os.environ.get("JAVA_HOME") else tool


def compile_into(classes, *sources, classpath=None, flags=("-parameters",)):
    subprocess.run([jdk("javac"), "-J-XX:TieredStopAtLevel=1", "-proc:none", "-nowarn", *flags, "-cp", classpath or f"{LIB}/*",
                    "-d", classes, *sources], check=True)
    return classes


def _variables(opts, more):
    return {**os.environ, **({"UNDERSTUDY_OPTS": opts} if opts else {}), **(more or {})}


def start_logged(name, command, opts, variables=None, **how):
    """Starts a process with those options for its JVM. Its output is added to log(name)."""
    with open(f"{TMP}/logs/{name}.log", "ab") as out:
        STARTED.append(p := subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=out, stderr=out,
                                             env=_variables(opts, variables), **how))
    return p


def log(name):
    return open(f"{TMP}/logs/{name}.log", errors="replace").read()


def run_to_end(command, opts, timeout, variables=None):
    """The exit code, which is 124 at the time-out, standard output and standard error."""
    try:
        r = subprocess.run(list(map(str, command)), capture_output=True, text=True, errors="replace", timeout=timeout,
                           env=_variables(opts, variables))
        return r.returncode, r.stdout, r.stderr
    except subprocess.TimeoutExpired as late:
        return 124, (late.stdout or b"").decode(errors="replace"), (late.stderr or b"").decode(errors="replace")


def take_ports(count, first):
    """The first of a free block of loopback ports, whose last is held as its lock."""
    first = int(os.environ.get("PORT_BASE", first))
    for base in range(first, first + 1000 - count + 1, count):
        with contextlib.suppress(OSError):
            _port_locks.append(socket.create_server(("127.0.0.1", base + count - 1)))
            return base
    give_up("no free ports")


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def small_disk(folder, megabytes):
    os.makedirs(folder)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "none", folder], check=True)
    MOUNTS.append(folder)


def wrong_clock(**how):
    """The variables that give one process another wall clock."""
    found = [f for d in ("", "*/") for f in glob.glob(f"/usr/lib*/{d}faketime/libfaketimeMT.so.1")] or give_up("no libfaketime")
    return {"LD_PRELOAD": found[0], "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", **how}


def http_get(url, limit=1):
    """The status and the body, or None and the failure."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=limit) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()
    except Exception as failure:
        return None, repr(failure)


def page_at(url, limit=1):
    status, body = http_get(url, limit)
    return body if status == 200 else None


def metrics_in(page):
    """Each line's name, without its prefix and labels, and its value."""
    return [(re.sub(r"^understudy_|\{.*", "", line.split()[0]), float(line.split()[-1]))
            for line in (page or "").splitlines() if line and line[0] != "#"]


def uuid7(seconds_ago=0):
    bits = int.from_bytes(os.urandom(16), "big") & (0xFFF << 64 | (1 << 62) - 1)
    return str(uuid.UUID(int=int((time.time() - seconds_ago) * 1000) << 80 | 7 << 76 | 2 << 62 | bits))


def partition_of(key, partitions):
    h = 0xCBF29CE484222325
    for b in key.encode():
        h = (h ^ b) * 0x100000001B3 % 2**64
    return ((h ^ h >> 32) * 0x9E3779B97F4A7C15 % 2**64 >> 32) * partitions >> 32


sys.excepthook = on_error
for _each in signal.SIGTERM, signal.SIGINT, signal.SIGALRM:
    signal.signal(_each, lambda *_: give_up("interrupted, or out of time"))
LAUNCHER = os.path.abspath(sys.argv[1]) if len(sys.argv) > 1 else give_up("give the path of bin/understudy")
subprocess.run([LAUNCHER, "--version"], stdout=subprocess.DEVNULL, check=True)  # builds a checkout
HOME = os.path.dirname(os.path.dirname(os.path.realpath(LAUNCHER)))
LIB = lib_of(LAUNCHER)

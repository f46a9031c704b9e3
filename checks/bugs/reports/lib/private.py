"""The books' rig in a network of its own, with the Books.java of this folder and a writer that checks."""
import glob, os, shutil, subprocess, sys, tempfile
if not os.environ.get("CASE_IS_PRIVATE"):  # a network, mounts and a /dev/shm of its own
    os.environ["CASE_IS_PRIVATE"] = "1"
    program, *packages = getattr(sys.modules["__main__"], "NEEDS", "sh").split()
    if not shutil.which(program):  # its Debian packages are unpacked into a cache
        cache = os.path.join(tempfile.gettempdir(), f"case-tools-{os.getuid()}-{program}")
        if not os.path.isdir(cache):
            draft = tempfile.mkdtemp()
            subprocess.run(f"apt-get -qq download {' '.join(packages)} 2>/dev/null && for d in *.deb; do dpkg -x $d .; done", shell=True, check=True, cwd=draft)
            os.rename(draft, cache)
        os.environ["PATH"] += "".join(f":{cache}/{d}" for d in ("bin", "sbin", "usr/bin", "usr/sbin"))
        os.environ["LD_LIBRARY_PATH"] = ":".join(glob.glob(f"{cache}/lib/*-gnu") + glob.glob(f"{cache}/usr/lib/*-gnu"))
    os.execvp("unshare", ["unshare", "-nm" if os.getuid() == 0 else "-rnm", "sh", "-c",
                          'ip link set lo up && mount -t tmpfs shm /dev/shm || exit 2; exec "$@"', "sh", sys.executable, "-B", *sys.argv])
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, f"{HERE}/../../rigs/books")
import rig
rig.HERE = HERE
from rig import *

def sh(line, check=True):
    r = subprocess.run(["bash", "-c", line], capture_output=True, text=True)
    if check and r.returncode: give_up(f"{line}: {r.stderr[-300:]}")
    return r

class Writer:
    """Adds numbered notes to some keys, and keeps each acknowledged one with the place that it was given."""
    def __init__(s, keys=24, padding=0, pause=0.01):
        s.keys, s.padding, s.pause = [f"key{n}" for n in range(keys)], padding, pause
        s.acked, s.errors, s.serial, s.longest, s.thread = [], [], 0, 0, None
    def round(s, call):
        s.serial += 1
        note, begun = f"{s.serial}:" + os.urandom(s.padding // 2).hex(), time.time()
        call.send([write("add", key, note) for key in s.keys])
        for key in s.keys:
            reply = call.read()
            if isinstance(reply, Error): s.errors.append(reply)
            else: s.acked.append((key, reply, note[:24], time.time()))
        s.longest = max(s.longest, time.time() - begun)
    def start(s, cluster):
        call, s.running = cluster.client(), True
        def run():
            try:
                while s.running:
                    s.round(call)
                    time.sleep(s.pause)
            except (OSError, ValueError) as ended: s.errors.append(f"connection: {ended}")
        s.thread = threading.Thread(target=run, daemon=True)
        s.thread.start()
        return s
    def stop(s):
        s.running = False
        s.thread.join(60)
    def missing(s, cluster, before=float("inf")):
        """How many acknowledged notes are not in their place, plus how many notes are there twice."""
        call = cluster.client()
        found = {key: call(*read("heads", key)) for key in s.keys}
        return (sum(1 for key, place, note, at in s.acked if at < before and found[key][place - 1:place] != [note])
                + sum(len(notes) - len(set(notes)) for notes in found.values()))

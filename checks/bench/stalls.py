"""Says what a drill's processes did in the moments after a fault, for `failovers --trace`."""
import collections
import json
import pathlib
import re
import time

WINDOW_S = 0.6
LEAST_PAUSE_MS = 15
KINDS = [
    ("C1", r"C1 "),
    ("C2", r"C2 "),
    ("gc", r"GC |G1 |VM "),
    ("worker", r"node:\d+-work"),
    ("log", r"node:\d+-log"),
    ("loop", r"(node|manager|client):\d+-\d"),
    ("rest", r""),
]


def pause_log(directory):
    """The JVM option that logs a process's pauses there."""
    return f"-Xlog:safepoint=info:file={directory}/%p.pauses:timemillis:filecount=0"


def thread_times(pid):
    """Each thread's kind, and its nanoseconds on a core and waiting for one."""
    times = {}
    for task in pathlib.Path(f"/proc/{pid}/task").glob("*"):
        try:
            name = (task / "comm").read_text()
            ran, waited, _ = map(int, (task / "schedstat").read_text().split())
        except OSError:
            continue
        times[task.name] = next(kind for kind, start in KINDS if re.match(start, name)), ran, waited
    return times


class Window:
    """Takes `WINDOW_S` to make, from the moment of a fault."""

    def __init__(self, cluster, load_pid, victim):
        self.start_ms = time.time() * 1000
        processes = json.loads((cluster / "cluster.json").read_text())["processes"]
        self.pids = {each["name"]: each["pid"] for each in processes if each["name"] != victim}
        self.pids["load"] = load_pid
        before = {name: thread_times(pid) for name, pid in self.pids.items()}
        time.sleep(WINDOW_S)
        self.ran, self.waited = collections.Counter(), collections.Counter()
        for name, pid in self.pids.items():
            for task, (kind, ran, waited) in thread_times(pid).items():
                _, ran_before, waited_before = before[name].get(task, (kind, 0, 0))
                self.ran[name.split(":")[0], kind] += ran - ran_before
                self.waited[name.split(":")[0], kind] += waited - waited_before

    def threads(self):
        """Milliseconds running and waiting to run: of the mean node, all managers, and the load."""
        nodes = sum(name.startswith("node") for name in self.pids)
        words = []
        for role, unit in ("node", 1e6 * nodes), ("manager", 1e6), ("load", 1e6):
            words.append(role + ":")
            for kind, _ in KINDS:
                if self.ran[role, kind] >= 15 * unit:
                    words.append(f"{kind} {self.ran[role, kind] / unit:.0f}+{self.waited[role, kind] / unit:.0f}")
        return " ".join(words)

    def pauses(self, directory, until_ms):
        """The longer pauses of the JVMs, as process@start+length in milliseconds."""
        found = []
        for name, pid in self.pids.items():
            file = directory / f"{pid}.pauses"
            for end, nanos in re.findall(r"\[(\d+)ms.*Total: (\d+)", file.read_text() if file.exists() else ""):
                length = int(nanos) // 1_000_000
                start = round(int(end) - length - self.start_ms)
                if length >= LEAST_PAUSE_MS and -length < start < until_ms:
                    found.append((start, f"{name[0]}{name.partition(':')[2]}@{start}+{length}"))
        return " ".join(word for _, word in sorted(found)[:12])

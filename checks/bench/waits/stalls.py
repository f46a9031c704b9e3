"""Says what the processes did in the moments after a fault, for `run --trace`."""
import collections
import pathlib
import re
import sys
import threading
import time

STEP_S = 0.1
STEPS = 12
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
    """Takes `STEPS` times `STEP_S` to make, from the moment of a fault."""

    def __init__(self, pids, clients):
        self.start_ms = time.time() * 1000
        self.pids = pids
        self.ran, self.waited = collections.Counter(), collections.Counter()
        self.units = {"node": sum(name.startswith("node") for name in self.pids), "manager": 1, "load": clients}
        before = self.sample()
        for step in range(STEPS):
            time.sleep(max(0, self.start_ms / 1000 + (step + 1) * STEP_S - time.time()))
            after = self.sample()
            for (name, task), (kind, ran, waited) in after.items():
                _, ran_before, waited_before = before.get((name, task), (kind, 0, 0))
                self.ran[name.split(":")[0], kind, step] += ran - ran_before
                self.waited[name.split(":")[0], kind, step] += waited - waited_before
            before = after

    def sample(self):
        return {(name, task): times for name, pid in self.pids.items() for task, times in thread_times(pid).items()}

    def threads(self):
        """A digit for each step: tenths of it on a core, and for loops after a + those waiting for one.

        They are of the mean node, of all managers, and of the load's mean client.
        """
        words = []
        for role, unit in self.units.items():
            words.append(role + ":")
            for kind, _ in KINDS:
                ran, waited = (
                    "".join(str(min(9, round(times[role, kind, step] / unit / STEP_S / 1e8))) for step in range(STEPS))
                    for times in (self.ran, self.waited)
                )
                if max(ran) > "1":
                    words.append(f"{kind} {ran}" + (f"+{waited}" if kind == "loop" and max(waited) > "1" else ""))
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


def trace(system, victims, directory):
    """Watches the survivors from now on, and prints what it saw."""

    def watch():
        pids = {name: pid for name, pid in system.pids.items() if name not in victims}
        window = Window(dict(pids, load=system.main.process.pid), system.fleet.workload()["clients"])
        print(" ", window.threads(), "pauses:", window.pauses(directory, STEPS * STEP_S * 1000), file=sys.stderr)

    threading.Thread(target=watch, daemon=True).start()

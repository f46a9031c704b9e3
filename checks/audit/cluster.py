"""A local cluster, and the means to hurt it: the launcher, signals, fault files and its directories."""

import contextlib
import json
import math
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from collections import defaultdict
from pathlib import Path

from record import LAUNCHER

DEFAULT_LEASE = "300ms"
GATHERED = re.compile(r"partitions are now in (\d+) streams, and (\d+) are alone")
QUICK_COMPILER = "-XX:TieredStopAtLevel=1"


class Broken(Exception):
    """The cluster did something that ends the run."""

    def __init__(self, evidence, promise="P4"):
        super().__init__(evidence)
        self.promise = promise


def understudy(*arguments, timeout=180, launcher=LAUNCHER, jvm="", fine=(0,)):
    environment = os.environ | {"UNDERSTUDY_OPTS": f"{os.environ.get('UNDERSTUDY_OPTS', '')} {jvm}"}
    done = subprocess.run(
        [launcher, *map(str, arguments)], capture_output=True, text=True, timeout=timeout, env=environment
    )
    if done.returncode not in fine:
        raise Broken(f"{' '.join(map(str, arguments[:2]))} failed: {done.stderr[-1500:]}")
    return done.stdout


def wait_until(condition, what, seconds, step=0.01):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise Broken(f"waited {seconds} s until {what}")
        time.sleep(step)


def _as_options(settings):
    return [f"--set={key}={value}" for key, value in settings.items()]


def listens(port):
    with socket.socket() as probe:
        probe.settimeout(1)
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Cluster:
    def __init__(self, directory, nodes, racks, loops, settings):
        self.root = directory / "cluster"
        os.environ["AUDIT_DIRECTORY"] = str(self.root.parent.resolve())
        self.keys = directory / "keys"
        self.edition = 0
        self.doubted = set()  # The processes that were rebooted, or whose disks were harmed.
        self.is_closed = False  # As a standby is, and its source after a promotion.
        self.launcher = LAUNCHER
        self.nodes = [f"node:{n}" for n in range(nodes)]
        self.managers = [f"manager:{n}" for n in range(3)]
        self.rack_count = racks
        self.settings = settings
        self.loops = loops
        self.conditions = defaultdict(dict)
        self.address = None
        self.shared_classes = ""

    @property
    def everyone(self):
        return self.managers + self.nodes

    @property
    def racks(self):
        return [
            [name for name in self.nodes if int(name.split(":")[1]) % self.rack_count == rack]
            for rack in range(self.rack_count)
        ]

    def create(self, options, launcher):
        self.launcher = launcher
        if not self.keys.exists():
            understudy("keys", self.keys, launcher=launcher)
        self.address = understudy(
            "cluster", "up", "--dir", self.root, "--nodes", len(self.nodes), "--racks", self.rack_count,
            "--tls", self.keys, "--loops", self.loops, "--faults", "--small", f"--jvm={QUICK_COMPILER}",
            *_as_options(self.settings), *options, launcher=launcher,
        ).strip()
        self._share_classes()

    def _share_classes(self):
        """Most of a short run goes on starting JVMs, and this saves a third of that."""
        archive = self.root / "classes.jsa"
        self.shared_classes = f"-XX:ArchiveClassesAtExit={archive}"
        self.status()
        self.shared_classes = f"-XX:SharedArchiveFile={archive}"

    def destroy(self):
        if (self.root / "cluster.json").exists():
            self.kill(self.everyone)

    def _entry(self, name):
        processes = json.loads((self.root / "cluster.json").read_text())["processes"]
        return next(entry for entry in processes if entry["name"] == name)

    def _pid(self, name):
        """None unless that process runs: its recorded pid may be another program's by now."""
        with contextlib.suppress(OSError, StopIteration):
            entry = self._entry(name)
            if f"--dir={entry['dir']}\0" in Path(f"/proc/{entry['pid']}/cmdline").read_text():
                return entry["pid"]
        return None

    def stopped(self):
        return [name for name in self.everyone if self._pid(name) is None]

    def listeners(self, names):
        return [
            f"127.0.0.1:{self._entry(name)['port'] + loop}"
            for name in names
            for loop in range(self.loops if name in self.nodes else 1)
        ]

    def send(self, number, names):
        pids = [pid for pid in map(self._pid, names) if pid]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        return pids

    def kill(self, names, number=signal.SIGKILL):
        def threads(pid):
            with contextlib.suppress(OSError):
                return len(os.listdir(f"/proc/{pid}/task"))
            return 0

        pids = self.send(number, names)
        wait_until(lambda: all(threads(pid) <= 1 for pid in pids), f"{names} ended", 60)

    def launch(self):
        """Always with this build, so that is also how an earlier one is upgraded."""
        self.launcher = LAUNCHER
        understudy("cluster", "up", "--dir", self.root, "--timeout", 0,
                   f"--jvm={QUICK_COMPILER}", f"--jvm={self.shared_classes}", jvm=self.shared_classes)

    def start(self):
        """Starts whatever is down, and returns when it listens."""
        down = self.stopped()
        self.launch()
        for name in down:
            port = self._entry(name)["port"]
            wait_until(lambda: listens(port) or not self._pid(name), f"{name} listened", 90, 0.2)

    def restart_with_lease(self, name, lease):
        """Only that process has it, until it next starts."""
        understudy("cluster", "up", "--dir", self.root, *_as_options(self.settings | {"lease": lease}))
        self.restart(name)
        understudy("cluster", "up", "--dir", self.root, *_as_options({"lease": DEFAULT_LEASE} | self.settings))

    def restart(self, name):
        understudy("cluster", "restart", "--dir", self.root, name)

    def install_next_edition(self):
        """Of Moody.java. Each node has it from its next start."""
        self.edition += 1
        classes = shutil.copytree(self.root.parent / "classes", self.root.parent / f"classes-{self.edition}")
        (classes / "edition").write_text(str(self.edition))
        understudy("cluster", "up", "--dir", self.root, "--classpath", classes)

    def slow_down_service(self, name):
        """Of Moody.java, until that process ends."""
        (self.root.parent / f"slow-{self._pid(name)}").touch()

    def add_node(self):
        ever = json.loads((self.root / "cluster.json").read_text())["shape"]["nodes"]
        self.nodes.append(f"node:{ever}")
        understudy("cluster", "up", "--dir", self.root, "--nodes", ever + 1, "--timeout", 0)
        return self.nodes[-1]

    def remove_node(self, name):
        """Its files go too, so nothing may depend on them any more."""
        files = self._entry(name)["dir"]
        understudy("cluster", "remove", "--dir", self.root, name)
        self.nodes.remove(name)
        shutil.rmtree(files)

    def ask(self, command, *arguments, fine=(0,)):
        where = ["--cluster", self.address, "--tls", self.keys]
        return understudy(command, *where, *arguments, launcher=self.launcher, jvm=self.shared_classes, fine=fine)

    def status(self):
        """It has only `awaited` and `warnings` while no manager leads."""
        if not (answer := self.ask("status", "--nodes", "--json", fine=(0, 1))):
            raise Broken("`status` gave no answer")
        return json.loads(answer)

    def managers_have_logged(self, words):
        return any(words in log.read_text() for log in (self.root / "logs").glob("manager-*.log"))

    def await_gathered(self):
        """Returns how many streams there are, once the managers have said so.

        Only those with one primary and the same members merge, so one of each such kind may stay alone.
        """
        kinds = len(self.nodes) * math.comb(len(self.nodes) - 1, 2)

        def told():
            logs = (self.root / "logs").glob("manager-*.log")
            lines = sorted(line for log in logs for line in log.read_text().splitlines())
            return [int(found[1]) for found in map(GATHERED.search, lines) if found and int(found[2]) <= kinds]

        wait_until(told, "the partitions were gathered", 600, 1)
        return told()[-1]

    def times_nodes_logged(self, words):
        return sum(log.read_text().count(words) for log in (self.root / "logs").glob("node-*.log"))

    def is_on_heap(self):
        return "OnHeap" in (self.root / "cluster.json").read_text()

    def kept_versions(self):
        return [file.parent.name for file in self.root.glob("node-0/versions/*/class.txt")]

    def set(self, key, value):
        """Each process has it from its next start."""
        self.settings[key] = value
        understudy("cluster", "up", "--dir", self.root, "--timeout", 0, *_as_options(self.settings), launcher=self.launcher)

    def await_whole(self, seconds=120):
        seen = {}

        def whole():
            with contextlib.suppress(Broken):
                seen.update(self.status())
                return (
                    seen["manager_leader"]
                    and seen["restoring" if self.is_closed else "serving"] == seen["partitions"]
                    and seen["under_replicated"] == 0
                    and seen["nodes_up"] == len(self.nodes) * self.loops
                    and all(seat["voter"] and seat["reachable"] for seat in seen["managers"])
                )
            return False

        try:
            wait_until(whole, "the cluster was whole", seconds, 0.2)
        except Broken as late:
            raise Broken(f"{late}: {json.dumps(seen)}") from None
        return seen

    def _fault_file(self, name):
        return self.root / "faults" / (name.replace(":", "-") + ".json")

    def impose(self, names, **conditions):
        """Changes keys of the fault files. None takes a key out."""
        for name in names:
            merged = self.conditions[name] | conditions
            self.conditions[name] = {key: value for key, value in merged.items() if value is not None}
            draft = self._fault_file(name).with_suffix(".draft")
            draft.write_text(json.dumps(self.conditions[name]))
            draft.replace(self._fault_file(name))

    def cut_power(self, names):
        """Leaves them silent, with their unsynced writes undone, until they are killed."""
        self.doubted.update(names)
        self.impose(names, power_off=True)
        for name in names:
            mark = Path(f"{self._fault_file(name)}.off")
            wait_until(lambda: mark.exists() or not self._pid(name), f"{name} lost power", 60)
        self.send(signal.SIGSTOP, names)
        self.impose(names, power_off=None)
        self.lose_proofs(names)

    def lose_proofs(self, names):
        """A reboot empties /dev/shm, also of what a process that was already dead has left there."""
        self.doubted.update(names)
        directories = [Path(self._entry(name)["dir"]).resolve() for name in names]
        for link in Path(f"/dev/shm/understudy-{os.getuid()}").glob("*.directory"):
            if any(map(link.resolve().is_relative_to, directories)):
                link.with_suffix("").unlink(missing_ok=True)

    def stored_bytes(self, name):
        du = subprocess.run(["du", "-sB1", self._entry(name)["dir"]], capture_output=True, text=True)
        return int(du.stdout.split()[0])  # It fails when a file goes while it counts, but still gives a sum.

    def photograph(self, name):
        """Keeps an image of its disk at one moment."""
        live = self._entry(name)["dir"]
        shutil.rmtree(live + ".old", ignore_errors=True)
        self.send(signal.SIGSTOP, [name])
        time.sleep(0.1)
        subprocess.run(["cp", "-a", "--sparse=always", live, live + ".old"], check=True)
        self.send(signal.SIGCONT, [name])

    def has_image(self, name):
        return os.path.exists(self._entry(name)["dir"] + ".old")

    def replace_disk(self, name, old):
        """With an empty one, or with its image."""
        self.doubted.add(name)
        live = self._entry(name)["dir"]
        shutil.rmtree(live)
        if old:
            os.rename(live + ".old", live)

    def flip_bit(self, name, kinds, draw):
        """In a stopped node's files whose names match one of the kinds. Returns where."""
        self.doubted.add(name)
        live = Path(self._entry(name)["dir"])
        stored = [file for kind in kinds for file in live.rglob(kind)]
        used = {file: len(file.read_bytes().rstrip(b"\0")) for file in sorted(stored)}
        file = draw.choice([file for file in used if used[file]])
        offset = draw.randrange(used[file])
        with open(file, "r+b") as disk:
            byte = os.pread(disk.fileno(), 1, offset)[0]
            os.pwrite(disk.fileno(), bytes([byte ^ 1 << draw.randrange(8)]), offset)
        return f"{file.relative_to(live)} at {offset}"

"""What is measured: a cluster of Understudy with its loads, or a peer. Both run rounds at a fixed rate."""
import json
import math
import os
import pathlib
import queue
import re
import shutil
import statistics
import subprocess
import threading
import time

from stops import Processes

ZONES = 3
LEAD_IN_S = 3
PEAK_S = 8
PROGRESS = re.compile(r" *(-?[\d.]+) s .*p50/p99/max +\S+ +\S+ +([\d.]+) ms.*? (\d+) under-replicated")


class Failure(Exception):
    """The run cannot go on."""


class Child:
    """A process whose output is kept in a file, and can be awaited."""

    def __init__(self, command, log):
        self.process = subprocess.Popen(list(map(str, command)), text=True, bufsize=1,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.lines = queue.Queue()
        threading.Thread(target=self.read, args=(log,), daemon=True).start()

    def read(self, log):
        with open(log, "w", buffering=1) as file:
            for line in self.process.stdout:
                file.write(line)
                self.lines.put(line)
        self.lines.put(None)

    def until(self, prefix):
        lines = []
        while not lines or not lines[-1].startswith(prefix):
            lines.append(self.lines.get())
            if lines[-1] is None:
                raise Failure("a load ended early:\n" + "".join(lines[-10:-1]))
        return lines

    def json(self, prefix=""):
        return json.loads(self.until(prefix + "{")[-1].removeprefix(prefix))


def write_scenario(path, workload):
    path.write_text("[workload]\n" + "".join(f"{key} = {value}\n" for key, value in workload.items()))
    return path


def replace(path, text):
    draft = path.with_suffix(".new")
    draft.write_text(text)
    draft.rename(path)


class Load(Child):
    """The first of two parts, since only a part reports each round as JSON. So all its amounts are given twice over."""

    def __init__(self, cluster, workload, rounds=True):
        stem = cluster.work / f"load-{len(cluster.loads)}"
        cluster.loads.append(self)
        self.start_file = stem.with_suffix(".start") if rounds else None
        doubled = {key: 2 * value if key in ("users", "clients", "in_flight") else value for key, value in workload.items()}
        scenario = write_scenario(stem.with_suffix(".toml"), {"warmup": f"'{LEAD_IN_S}s'", **doubled})
        super().__init__([cluster.options.launcher, "load", scenario, "--cluster", cluster.address, "--json",
                          "--part", "1/2", "--seed", cluster.options.seed,
                          *(["--start-file", self.start_file] if rounds else [])], stem.with_suffix(".log"))
        if rounds:
            self.until("Ready; waiting")

    def end_round(self):
        """Returns the report, and for each second its end, its longest wait and the partitions short of a member."""
        lines = self.until("{")
        self.until("Ready; waiting")
        return json.loads(lines[-1]), [tuple(map(float, found.groups())) for line in lines if (found := PROGRESS.match(line))]

    def check(self):
        if self.start_file:
            replace(self.start_file, "end")
        self.until("Checking every answer")
        report = self.json()
        if not report["ok"]:
            raise Failure(f"the check FAILED: {report['violations'][:2]}")
        return report


class Understudy(Processes):
    def __init__(self, options, fleet, work):
        super().__init__()
        self.options, self.fleet, self.work, self.dir = options, fleet, work, work / "cluster"
        self.cores = sorted(os.sched_getaffinity(0))
        self.loads, self.zones, self.address = [], {}, None
        self.main, self.running = None, []

    def command(self, *words):
        pinned = ["taskset", "-c", ",".join(map(str, self.cores)), self.options.launcher, *words]
        done = subprocess.run(list(map(str, pinned)), capture_output=True, text=True)
        if done.returncode:
            raise Failure(f"{words[0]} {words[1]} failed: {done.stderr[-1000:]}")
        return done.stdout

    def manage(self, verb, *words):
        self.command("cluster", verb, "--dir", self.dir, *words)
        layout = json.loads((self.dir / "cluster.json").read_text())
        self.address = layout["cluster_address"]
        for process in layout["processes"]:
            self.zones[process["name"]] = process["zone"]
            self.adopt(process["name"], process["pid"])

    def start(self, imitates_faults):
        """Returns the peak, in requests a second."""
        options, fleet = self.options, self.fleet
        self.manage("up", "--nodes", fleet.nodes, "--racks", fleet.racks, "--zones", fleet.zones,
                    "--cores-per-node", fleet.cores, "--partitions", fleet.partitions, "--setting", f"keep={fleet.keep}",
                    "--port", options.port, "--http-port", options.port + 100, *["--faults"] * imitates_faults,
                    *(f"--set={each}" for each in options.set), *(f"--jvm={each}" for each in options.jvm))
        os.sched_setaffinity(0, self.cores[fleet.nodes * fleet.cores :])
        if imitates_faults:
            # A process that first read its file under load would take most of a second to obey it.
            self.afflict(self.handles)
        peak = self.peak(fleet.workload(), fleet.in_flight, options.warmup)
        self.main = Load(self, fleet.workload())
        return peak

    def peak(self, workload, in_flight, seconds):
        closed = dict(workload, in_flight=in_flight, warmup=f"'{max(1, seconds - PEAK_S)}s'", duration=f"'{PEAK_S}s'")
        report = Load(self, closed, rounds=False).check()
        return round(report["writes_per_s"] + report["reads_per_s"])

    def begin_round(self, rate, seconds, beside=()):
        """Returns the moment at which measuring starts. `beside` has further loads, each with its rate."""
        self.running = [(self.main, rate), *beside]
        start = math.ceil(time.time() + 2.4)
        for load, its_rate in self.running:
            replace(load.start_file, f"{start} {2 * max(1, round(its_rate))} {seconds}")
        return time.monotonic() + start - time.time() + LEAD_IN_S

    def end_round(self):
        """Returns the figures, each second's longest wait by when the writes were due, and the progress."""
        (report, progress), *others = [load.end_round() for load, _ in self.running]
        reports = [report, *(each for each, _ in others)]
        if any(each["unanswered"] for each in reports):
            raise Failure("some requests were never answered")
        figures = dict(p50=report["write_p50_ms"], p99=max(each["write_p99_ms"] for each in reports),
                       p999=max(each["write_p999_ms"] for each in reports),
                       longest=max(each["longest_write_wait_ms"] for each in reports))
        if others:
            figures.update(others_p99=report["write_p99_ms"])
        short = [count for second, _, count in progress if second > 0]
        figures.update(two_copies_percent=100 * statistics.fmean(short or [0]) / self.fleet.partitions)
        return figures, report["longest_write_wait_ms_by_s"], progress

    def check(self):
        reports = [load.check() for load in self.loads if load.start_file]
        return {name: reports[0].get(name) for name in ("reconfigurations", "full_copies")}

    def fault_file(self, name):
        return self.dir / "faults" / f"{name.replace(':', '-')}.json"

    def afflict(self, names, **conditions):
        for name in names:
            self.fault_file(name).parent.mkdir(exist_ok=True)
            replace(self.fault_file(name), json.dumps(conditions))

    def lose_power(self, names):
        """As in a drill: the process drops all packets and its unsynced writes, and its proofs are lost."""
        self.afflict(names, power_off=True)
        for name in names:
            while not pathlib.Path(f"{self.fault_file(name)}.off").exists():
                time.sleep(0.002)
            self.hold(name, 1)
            self.forget_proofs(self.dir / name.replace(":", "-"))

    def restore_power(self, names):
        self.end(names)
        self.afflict(names)
        for name in names:
            self.hold(name, -1)

    @staticmethod
    def forget_proofs(directory):
        for link in pathlib.Path(f"/dev/shm/understudy-{os.getuid()}").glob("*.directory"):
            if link.resolve().is_relative_to(directory):
                for suffix in ("", ".volume", ".directory"):
                    link.with_suffix(suffix).unlink(missing_ok=True)

    def leader(self):
        logs = {log.stem.replace("-", ":"): log.read_text() for log in (self.dir / "logs").glob("manager-*.log")}
        return max((int(term), name) for name, text in logs.items() for term in re.findall(r"leads in term (\d+)", text))[1]

    def close(self):
        for load in self.loads:
            load.process.kill()
        self.end(list(self.handles))
        if (self.dir / "cluster.json").exists():
            self.command("cluster", "down", "--dir", self.dir)
        os.sched_setaffinity(0, self.cores)
        for data in [*self.dir.glob("node-*"), *self.dir.glob("manager-*")]:
            shutil.rmtree(data, ignore_errors=True)


class Peer(Processes):
    """JRaft or Cassandra, on three servers, with the settings of checks/bench/compare."""

    def __init__(self, options, fleet, work):
        super().__init__()
        self.options, self.fleet, self.work = options, fleet, work
        self.cores, self.driver = sorted(os.sched_getaffinity(0)), None

    def start(self, _):
        options, is_jraft = self.options, self.options.peer == "jraft"
        self.driver = Child([pathlib.Path(__file__).resolve().parents[1] / "peers/run", "--peer", options.peer,
                             "--store", "disk", "--groups", 3, "--cores", self.fleet.cores, "--port", options.port,
                             "--scenario", write_scenario(self.work / "load.toml", self.fleet.workload()),
                             "--dir", self.work, "--seconds", PEAK_S, "--warmup", options.warmup * (1 if is_jraft else 2),
                             "--phases", ("closed:32768" if is_jraft else "closed") + ",rounds,check"], self.work / "peer.log")
        os.sched_setaffinity(0, self.cores[3 * self.fleet.cores :])
        peak = self.driver.json("closed ")
        for node, pid in enumerate(self.driver.json("servers ")["pids"]):
            self.adopt(f"node:{node}", pid)
        return round(peak["writesPerS"] + peak["readsPerS"])

    def begin_round(self, rate, seconds):
        print(round(rate), LEAD_IN_S, seconds, file=self.driver.process.stdin)
        return time.monotonic() + LEAD_IN_S

    def end_round(self):
        report = self.driver.json("round ")
        return dict(p50=report["p50Ms"], p99=report["p99Ms"], p999=report["p999Ms"], longest=report["maxMs"]), [], []

    def check(self):
        self.driver.process.stdin.close()
        if error := self.driver.json().get("error"):
            raise Failure(f"the check FAILED: {error}")
        return {}

    def close(self):
        if self.driver:
            self.driver.process.terminate()
            self.driver.process.wait()
        os.sched_setaffinity(0, self.cores)

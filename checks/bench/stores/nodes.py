"""Starts, watches and kills a local cluster, for the benchmarks beside this file."""

import json
import os
import signal
import subprocess
import time
from glob import glob
from pathlib import Path
from urllib.request import urlopen

HERE = Path(__file__).resolve().parent
LAUNCHER = Path(os.environ.get("LAUNCHER", HERE.parents[2] / "bin/understudy")).resolve()
# The first are those of earlier releases.
STORE_FILES = ["*.sst", "*runs-*"]


class Cluster:
    def __init__(self, work, cores, launcher=LAUNCHER):
        self.directory = work / "cluster"
        self.pinned = ["taskset", "-c", ",".join(map(str, cores)), str(launcher)]

    def run(self, *arguments):
        done = subprocess.run([*self.pinned, *map(str, arguments)], capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(f"{arguments[:2]}: {done.stdout[-800:]}{done.stderr[-800:]}")
        return done.stdout

    def up(self, *options):
        """Returns the seconds that it took."""
        start = time.monotonic()
        report = self.run("cluster", "up", "--dir", self.directory, "--json", *options)
        self.address = json.loads(report.splitlines()[-1])["address"]
        return time.monotonic() - start

    def stop(self):
        if (self.directory / "cluster.json").exists():
            kill([pid for pid in self.pids().values() if pid])

    def each(self, key):
        processes = json.loads((self.directory / "cluster.json").read_text())["processes"]
        return {process["name"]: process[key] for process in processes}

    def pids(self):
        return self.each("pid")

    def metric(self, process, name):
        with urlopen(f"http://127.0.0.1:{self.each('http_port')[process]}/metrics") as page:
            lines = page.read().decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if name in line and line[0] != "#")

    def nodes(self):
        return [pid for name, pid in self.pids().items() if name.startswith("node")]

    def data(self, node):
        return self.directory / f"node-{node}"

    def store_bytes(self, node):
        files = (file for pattern in STORE_FILES for file in self.data(node).rglob(pattern))
        return sum(size_of(file) for file in files)

    def is_whole(self):
        done = subprocess.run(
            [*self.pinned, "status", "--cluster", self.address, "--json"], capture_output=True
        )
        status = json.loads(done.stdout.splitlines()[-1]) if done.stdout else {"serving": None}
        return status["serving"] == status.get("partitions", 0) and not status["under_replicated"]


def size_of(file):
    try:
        return file.stat().st_size
    except FileNotFoundError:
        return 0


def kill(pids):
    for pid in pids:
        if Path(f"/proc/{pid}").exists():
            os.kill(pid, signal.SIGKILL)
    while any(glob(f"/proc/{pid}/task/*/fd/*") for pid in pids):
        time.sleep(0.02)


def field(pid, file, name):
    lines = Path(f"/proc/{pid}/{file}").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(name + ":"))


def sample(pid):
    """The time, bytes written, bytes read and seconds of processor time."""
    stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    seconds = (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")
    return time.monotonic(), field(pid, "io", "write_bytes"), field(pid, "io", "read_bytes"), seconds


def seconds_until(reached, limit):
    start = time.monotonic()
    while not reached():
        if time.monotonic() - start > limit:
            return float("inf")
        time.sleep(0.2)
    return time.monotonic() - start

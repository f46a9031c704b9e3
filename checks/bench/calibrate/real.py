"""Drills one case, and reads its threads' processor time from /proc."""
import collections
import json
import os
import pathlib
import re
import socket
import statistics
import subprocess
import tempfile
import time

WARMUP_S = 20


def kind_of(thread):
    """The emulator charges a worker's time to its loop, and has no compiler or collector."""
    if re.match(r"(node|manager|client):", thread):
        return "disk" if re.search(r"-(l|b)", thread) else "loop"
    return "other"


def sample(pids):
    """Nanoseconds on a core, and times put on one, for each process and kind of thread."""
    totals = collections.Counter({("time", "", ""): time.monotonic_ns()})
    for name, pid in pids.items():
        for task in pathlib.Path(f"/proc/{pid}/task").glob("*"):
            try:
                kind = kind_of((task / "comm").read_text())
                nanos, waited, runs = map(int, (task / "schedstat").read_text().split())
            except OSError:
                continue  # The thread has just ended.
            totals[name, kind, "nanos"] += nanos
            totals[name, kind, "waited"] += waited
            totals[name, kind, "runs"] += runs
    return totals


def sync_micros():
    """The median time of a small write and its sync, where the drills keep their data."""
    with tempfile.TemporaryFile(buffering=0) as file:
        file.write(bytes(1 << 20))
        times = []
        for index in range(500):
            start = time.monotonic_ns()
            os.pwrite(file.fileno(), b"x" * 300, 300 * index)
            os.fdatasync(file.fileno())
            times.append(time.monotonic_ns() - start)
    return max(1, statistics.median_low(times) // 1000)


def processes(directory):
    listed = json.loads(pathlib.Path(directory, "cluster.json").read_text())["processes"]
    return {process["name"]: process for process in listed}


def connection_nanos(understudy, options, rounds=4, each=10_000):
    """What a node spends on accepting and closing a connection, in its last round of them."""
    with tempfile.TemporaryDirectory() as work:
        try:
            subprocess.run([understudy, "cluster", "up", "--dir", work, "--partitions", "3",
                            "--store", "memory", *options], check=True, capture_output=True)
            node = processes(work)["node:0"]
            for _ in range(rounds):
                before = sample({"node": node["pid"]})
                for _ in range(each // 100):
                    burst = [socket.create_connection(("127.0.0.1", node["port"]))
                             for _ in range(100)]
                    time.sleep(0.01)
                    for connection in burst:
                        connection.close()
                spent = sample({"node": node["pid"]}) - before
        finally:
            subprocess.run([understudy, "cluster", "down", "--dir", work], capture_output=True)
    return spent["node", "loop", "nanos"] / each


def measure(case, understudy, options):
    with tempfile.TemporaryDirectory() as work:
        scenario = pathlib.Path(work, "scenario.toml")
        scenario.write_text(case.scenario(WARMUP_S, case.seconds + 1))
        drill = subprocess.Popen(
            [understudy, "drill", scenario, "--json", "--store", "memory", "--dir",
             f"{work}/cluster", *case.options, *options],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        samples, progress = [], []
        for line in drill.stderr:
            progress.append(line)
            if re.match(rf" *(0|{case.seconds})\.0 s ", line):
                pids = {name: it["pid"] for name, it in processes(f"{work}/cluster").items()}
                samples.append(sample(pids | {"client:0": drill.pid}))
        output = drill.stdout.read().splitlines()
        if drill.wait() != 0 or len(samples) != 2:
            raise SystemExit(f"{case.name} failed:\n" + "".join(progress[-5:] + output[-1:]))
    before, after = samples
    seconds = (after["time", "", ""] - before["time", "", ""]) / 1e9
    rates = collections.defaultdict(dict)
    for name, kind, unit in after:
        if name != "time":
            key = name, kind, unit
            rates[name][f"{kind}_{unit}"] = (after[key] - before[key]) / seconds
    return {"report": json.loads(output[-1]), "per_s": rates, "sync_us": sync_micros()}

"""Counts a case's work in the emulator, and fits prices to the processor time that it really took."""
import collections
import json
import pathlib
import subprocess
import tempfile

# Each stage is fitted with the prices of the earlier ones fixed, so that a manager's few and costly
# messages cannot bend the price of a frame.
STAGES = [
    (("nodes", "clients"), "wake_up frame message kb disk_call write role"),
    (("disks",), "sync disk_kb"),
    (("leader", "followers"), "decision configuration"),
]
DISK = ("sync", "disk_kb")

# Work a second by kind, and the nanoseconds a second that a group of real threads took.
Row = collections.namedtuple("Row", "case group work nanos")


def emulate(case, measured, understudy, prices):
    with tempfile.TemporaryDirectory() as work:
        scenario = pathlib.Path(work, "scenario.toml")
        scenario.write_text(case.scenario(0, 1 if case.dense else case.seconds, measured["sync_us"]))
        settings = [f"--set=cpu_{kind}={round(nanos)}ns" for kind, nanos in prices.items()]
        run = subprocess.run([understudy, "sim", scenario, "--weigh", "--json", "--threads", "1",
                              *settings], capture_output=True, text=True)
    if run.returncode != 0:
        raise SystemExit(f"{case.name} failed in the emulator:\n{run.stdout}{run.stderr}")
    return json.loads(run.stdout.splitlines()[-1])


def rows(case, measured, emulated, idle):
    """A drill asks the managers for their status, so what they take in the idle case is left out."""
    real = measured["per_s"]
    # At peak the two differ in their rates, so the counts are those for the real one.
    scale = requests(measured["report"]) / requests(emulated) if case.in_flight else 1
    work = {group: collections.Counter({key.removeprefix("cpu_"): scale * n
                                        for key, n in kinds.items()})
            for group, kinds in emulated["work_per_s"].items()}

    def on_loop(counts):
        return {kind: count for kind, count in counts.items() if kind not in DISK}

    def total(role, key):
        return sum(it.get(key, 0) for name, it in real.items() if name.startswith(role))

    yield Row(case, "nodes", on_loop(work["node"]), total("node", "loop_nanos"))
    if case.rate >= 1000 or case.in_flight:
        # At a dense load a client's time goes on drawing and recording requests, which has no price.
        if not case.dense:
            yield Row(case, "clients", on_loop(work["client"]), total("client", "loop_nanos"))
        if work["node"]["sync"] > 100:
            yield Row(case, "disks", {kind: work["node"][kind] for kind in DISK},
                      total("node", "disk_nanos"))
    if case.lost or case.loops > 1:
        counts = sorted((it for name, it in work.items() if name.startswith("manager")),
                        key=lambda it: (it["decision"], it["message"]), reverse=True)
        nanos = [max(0, busy - quiet) for busy, quiet in zip(managers(measured), managers(idle))]
        yield Row(case, "leader", on_loop(counts[0]), nanos[0])
        if case.lost:
            yield Row(case, "followers", on_loop(counts[1] + counts[2]), nanos[1] + nanos[2])


def requests(report):
    return report["writes_per_s"] + report["reads_per_s"]


def managers(measured):
    return sorted((it["loop_nanos"] for name, it in measured["per_s"].items()
                   if name.startswith("manager")), reverse=True)


def predict(row, prices):
    return sum(count * prices.get(kind, 0) for kind, count in row.work.items())


def fit(all_rows, known):
    """Least squares of the relative errors, with no price below zero, by coordinate descent."""
    prices = dict(known)
    for groups, kinds in STAGES:
        used = [row for row in all_rows if row.case.fitted and row.group in groups and row.nanos]
        for _ in range(5000):
            for kind in kinds.split():
                slopes = [row.work.get(kind, 0) / row.nanos for row in used]
                errors = [1 - predict(row, prices) / row.nanos for row in used]
                step = sum(s * e for s, e in zip(slopes, errors)) / sum(s * s for s in slopes)
                prices[kind] = max(0, prices.get(kind, 0) + step)
    return prices

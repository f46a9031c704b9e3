"""Reads what `machine collect` has left for each machine, and cuts the run into phases."""
import base64
import bisect
import collections
import dataclasses
import json
import struct
import tarfile
import zlib


def quantile(values, share):
    ordered = sorted(values)
    return ordered[max(0, -int(-share * len(ordered) // 1) - 1)] if ordered else float("nan")


def decode_histogram(text):
    """A report's HdrHistogram of microseconds, as counts by milliseconds."""
    plain = zlib.decompress(base64.b64decode(text)[8:])
    _, length, _, digits, lowest = struct.unpack_from(">iiiiq", plain)
    half_bits = (2 * 10**digits - 1).bit_length() - 1
    counts, index, number, shift = collections.Counter(), 0, 0, 0
    for byte in plain[40:40 + length]:
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            if number & 1:
                index += (number + 1) >> 1
            else:
                bucket = max(0, (index >> half_bits) - 1)
                counts[((index - (bucket << half_bits)) << bucket + lowest.bit_length() - 1) / 1000] += number >> 1
                index += 1
            number = shift = 0
    return counts


def percentile(counts, share):
    left = share * counts.total()
    for millis in sorted(counts):
        left -= counts[millis]
        if left <= 0:
            return millis
    return float("nan")


def on_time(report, late, seconds):
    """Numbers a late load's seconds as those of its round."""
    waits = ([0] * late + report["longest_write_wait_ms_by_s"])[:seconds]
    histograms = ([None] * late + report["for_merge"]["write_us_by_s"])[:seconds]
    return report | {"longest_write_wait_ms_by_s": waits, "for_merge": {"write_us_by_s": histograms}}


def flatten(sample):
    """Names each figure by its path, as in ("cpu_ms", "idle") or ("node/loop", "queued")."""
    flat = {(group, name): value for group, values in sample.items() if isinstance(values, dict)
            for name, value in values.items() if not isinstance(value, list)}
    for kind, millis in sample["ran_kernel_queued_ms"].items():
        flat |= {(kind, name): value for name, value in zip(("ran", "kernel", "queued"), millis)}
    return flat


class Machine:
    def __init__(self, archive):
        with tarfile.open(archive) as tar:
            self.files = {entry.name.removeprefix("./"): tar.extractfile(entry).read().decode()
                          for entry in tar if entry.isfile()}
        self.events = [json.loads(line) for line in self.lines("events")]
        self.host, self.role = self.events[0]["host"], self.events[0]["role"]
        self.limits = json.loads(self.files.get("limits") or "{}")
        samples = [json.loads(line) for line in self.lines("sampler")]
        self.times = [sample["at"] for sample in samples]
        self.samples = [flatten(sample) for sample in samples]
        self.floor = [tuple(map(float, line.split())) for line in self.lines("floor")]

    def lines(self, name):
        """Leaves out a last line that was still being written."""
        return self.files.get(name, "").split("\n")[:-1]

    def all(self, event):
        return [it for it in self.events if it["event"] == event]

    def between(self, began, ended):
        return range(max(0, bisect.bisect(self.times, began + 0.5) - 1), bisect.bisect(self.times, ended + 0.5))

    def gain(self, began, ended):
        """How much each figure grew. A server's metrics start anew with it, and are missing while it is down."""
        gained, span = collections.Counter(), self.between(began, ended)
        for index in span[1:]:
            before, after = self.samples[index - 1], self.samples[index]
            gained["seconds"] += self.times[index] - self.times[index - 1]
            for name, value in after.items():
                if name[0] != "metrics" or name in before:
                    gained[name] += max(0, value - before.get(name, 0))
        return gained

    def metric(self, name, began, ended):
        """Its values with their times, while the server answered."""
        return [(self.times[index], self.samples[index].get(("metrics", name), 0))
                for index in self.between(began, ended) if ("metrics", "at") in self.samples[index]]


@dataclasses.dataclass
class Phase:
    """A step of `machine`, a round, or a round's part that begins at a mark."""
    name: str
    kind: str
    began: float
    ended: float
    round: dict = None
    reports: dict = None

    def seconds(self):
        """Its seconds within its round."""
        return range(int(self.began) - self.round["start"], int(self.ended) - self.round["start"])

    def write_millis(self, seconds):
        counts = collections.Counter()
        for report in self.reports.values():
            for text in filter(None, report["for_merge"]["write_us_by_s"][seconds.start:seconds.stop]):
                counts.update(decode_histogram(text))
        return counts


class Run:
    def __init__(self, directory):
        self.machines = sorted(map(Machine, directory.glob("*/logs.tar.xz")), key=lambda it: (len(it.host), it.host))
        self.managers, self.nodes, self.loads = (
            [it for it in self.machines if it.role == role] for role in ("manager", "node", "load"))

    def phases(self):
        found = []
        for name, step, machines in (("start", "up", self.nodes), ("preload", "load", self.loads),
                                     ("check", "end", self.loads)):
            if first := [it.all(step)[0] for it in machines if it.all(step)]:
                found.append(Phase(name, step, min(it["began"] for it in first), max(it["at"] for it in first)))
        marks = sorted((it["began"], " ".join(it["words"])) for each in self.machines for it in each.all("mark"))
        for measured in {it["start"]: it for load in self.loads for it in load.all("measured")}.values():
            reports = {load.host: on_time(it["report"], it.get("late", 0), it["seconds"]) for load in self.loads for it in load.all("measured")
                       if it["start"] == measured["start"]}
            end = measured["start"] + measured["seconds"]
            cuts = [(measured["start"], measured["name"])] + [it for it in marks if measured["start"] < it[0] < end]
            for (began, name), (ended, _) in zip(cuts, cuts[1:] + [(end, None)]):
                found.append(Phase(name, "round" if began == measured["start"] else "mark", began, ended,
                                   measured, reports))
        return sorted(found, key=lambda it: it.began)

    def leader(self, name, began, ended):
        """A metric of whichever manager led."""
        return sorted(point for manager in self.managers for point, (_, leads) in
                      zip(manager.metric(name, began, ended), manager.metric("manager_leader", began, ended)) if leads)

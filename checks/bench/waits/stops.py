"""Stops and continues processes on a seeded schedule, as a busy hypervisor would."""
import bisect
import collections
import math
import os
import random
import select
import signal
import threading
import time
from dataclasses import dataclass


@dataclass(frozen=True)
class Shape:
    """All lengths are log-uniform between their two ends."""

    every_s: float = 3  # the mean time between two of a node's bursts
    shortest_ms: float = 5
    longest_ms: float = 300
    least_lost: float = 0.2  # the share of its time that the slow node loses, in stops of 5 to 50 ms
    most_lost: float = 0.6


def sleep_until(moment):
    time.sleep(max(0, moment - time.monotonic()))


def log_uniform(draw, low, high):
    return math.exp(draw.uniform(math.log(low), math.log(high)))


def bursts(shape, seed, nodes, start, end, together=False):
    """Each stop is a start, an end and a node."""
    for node in nodes:
        draw = random.Random(f"{seed} bursts {0 if together else node}")
        at = start + draw.expovariate(1 / shape.every_s)
        while at < end:
            until = at + log_uniform(draw, shape.shortest_ms / 1000, shape.longest_ms / 1000)
            yield at, until, node
            at = until + draw.expovariate(1 / shape.every_s)


def slowness(shape, seed, nodes, end):
    """One node at a time is slow, for 2 to 20 s."""
    draw = random.Random(f"{seed} slow")
    at = draw.uniform(0, 2)
    while at < end:
        node, lost = draw.randrange(nodes), draw.uniform(shape.least_lost, shape.most_lost)
        until = min(end, at + log_uniform(draw, 2, 20))
        while at < until:
            length = log_uniform(draw, 0.005, 0.05)
            yield at, at + length, node
            at += length / lost
        at += draw.uniform(0, 2)


def floor_p99_ms(stops, seconds, nodes):
    """What the stops alone cost a write that takes no work, and passes its primary, two backups and its primary."""
    spans = [[] for _ in range(nodes)]
    for start, end, node in sorted(stops):
        if spans[node] and start <= spans[node][-1][1]:
            spans[node][-1][1] = max(end, spans[node][-1][1])
        else:
            spans[node].append([start, end])

    def runs_at(node, moment):
        index = bisect.bisect(spans[node], [moment, math.inf]) - 1
        return max(moment, spans[node][index][1]) if index >= 0 else moment

    draw, waits = random.Random(0), []
    for _ in range(30_000):
        due = draw.uniform(0, seconds)
        primary, *backups = draw.sample(range(nodes), 3)
        sent = runs_at(primary, due)
        waits.append(runs_at(primary, max(runs_at(each, sent) for each in backups)) - due)
    return 1000 * sorted(waits)[len(waits) * 99 // 100]


class Processes:
    """Signals go through descriptors, so they cannot reach a stranger that has inherited an id."""

    def __init__(self):
        self.handles, self.pids = {}, {}
        self.holds, self.lock = collections.Counter(), threading.RLock()

    def adopt(self, name, pid):
        with self.lock:
            if self.pids.get(name) != pid:
                self.handles[name], self.pids[name] = os.pidfd_open(pid), pid

    def send(self, name, number):
        try:
            signal.pidfd_send_signal(self.handles[name], number)
        except ProcessLookupError:
            pass

    def hold(self, name, change):
        """Stops may overlap, so a process runs only while nothing holds it."""
        with self.lock:
            self.holds[name] += change
            self.send(name, signal.SIGSTOP if self.holds[name] > 0 else signal.SIGCONT)

    def end(self, names, number=signal.SIGKILL):
        for name in names:
            self.send(name, number)
        for name in names:
            select.select([self.handles[name]], [], [], 60)

    def play(self, stops, zero):
        for at, change, node in sorted(step for start, end, n in stops for step in ((start, 1, n), (end, -1, n))):
            sleep_until(zero + at)
            self.hold(f"node:{node}", change)

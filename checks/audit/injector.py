"""The single faults that episodes are made of, and the count of those injected."""

import contextlib
import json
import re
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster import Broken, wait_until
from promises import LONGEST_WAIT, Violation, Window
from record import SECOND

OPERATOR_ARRIVES_SECONDS = 8


class Injector:
    def __init__(self, cluster, gateways, random, diary, tell_recorder):
        self.cluster = cluster
        self.gateways = gateways
        self.random = random
        self.diary = diary
        self.tell_recorder = tell_recorder
        self.windows = []
        self.violations = []
        self.counts = Counter()
        self.episodes = []
        self.leader = self.busiest = None
        self.cut_links = frozenset()
        self.drifted_seconds = 0  # A node's wall clock keeps what it has gained or lost.

    def episode(self, name):
        status = self.cluster.await_whole()
        self.cluster.doubted.clear()
        self.leader = status["manager_leader"]
        # A node that was hurt a moment ago may lead nothing, and so have nothing stale to serve.
        busiest = max(status["node_list"], key=lambda loop: loop["primaries"])
        self.busiest = self._process_of(busiest)
        self.diary(f"{name}:")
        self.episodes.append((time.time_ns(), name))
        getattr(self, name)()
        if stopped := self.cluster.stopped() + self.gateways.stopped():
            raise Broken(f"{stopped} stopped for no reason, in {name}")

    def _note(self, fault, detail):
        self.counts[fault] += 1
        self.diary(f"  {fault} {detail}")

    def _nodes(self, count=1):
        return self.random.sample(self.cluster.nodes, count)

    def _process_of(self, loop):
        return next(name for name in self.cluster.nodes if loop["address"] in self.cluster.listeners([name]))

    def _loops_of(self, name):
        return [loop for loop in self.cluster.status()["node_list"] if self._process_of(loop) == name]

    def _placement(self, key):
        """The processes that hold its partition, the primary's first."""
        status = json.loads(self.cluster.ask("status", "--nodes", "--json", "--key", key))
        by_id = {f"node:{loop['node']}": loop for loop in status["node_list"]}
        return [self._process_of(by_id[member]) for member in [status["primary"], *status["backups"]]]

    def _primary_of(self, key):
        return self._placement(key)[0]

    def _holders(self):
        """The three nodes of some partition. Three that are drawn freely seldom share one."""
        key, holders = self.random.randrange(1000), []

        def has_all():
            """A backup that is late is left out for a moment."""
            holders[:] = self._placement(key)
            return len(holders) >= 3

        wait_until(has_all, f"the key {key} had three members", 60)
        return self.random.sample(holders, 3)

    def _offers(self):
        """What `recover` would do for each partition that waits."""
        with ThreadPoolExecutor(3) as pool:
            return [offer for offer in pool.map(self._offer, range(self.cluster.status()["partitions"])) if offer]

    def _offer(self, partition):
        """None if it needs no `recover`."""
        try:
            return json.loads(self.cluster.ask("recover", "--json", partition).splitlines()[-1])
        except Broken as refusal:
            if "has a live primary" in str(refusal):
                return None
            raise

    def _recover_what_waits(self):
        """A witness is gone, so a partition may wait. Another has every write, so `recover` must lose nothing."""
        start = time.time_ns()
        time.sleep(OPERATOR_ARRIVES_SECONDS)
        offer = self._dry_run()
        if any(map(self._needs_no_operator, offer["sample"])):
            time.sleep(max(0, start + LONGEST_WAIT - time.time_ns()) / SECOND)
            offer = self._dry_run()
        self.violations += [
            Violation("P4", "a wait beside a sure member", each) for each in offer["sample"] if self._needs_no_operator(each)
        ]
        for each in offer["sample"]:
            self._note("recover", f"{each['partition']}: {each['loss']}")
        if offer["remaining"]:
            self.cluster.ask("recover", "--accept-loss", offer["version"])
            self.windows.append(Window("outage", start, time.time_ns()))

    def _dry_run(self):
        return json.loads(self.cluster.ask("recover", "--json").splitlines()[-1])

    def _needs_no_operator(self, offer):
        """Its source is a whole member, and neither that nor any manager has been rebooted or harmed in this episode."""
        source = re.search(r"from the copy on (node:\d+).* There is none, unless", offer["loss"])
        return bool(source) and self.cluster.doubted.isdisjoint([source[1], *self.cluster.managers])

    def _all_but(self, names):
        return [name for name in self.cluster.everyone if name not in names]

    def _linger(self):
        time.sleep(self.random.uniform(0.2, 3))

    @contextlib.contextmanager
    def _window(self, kind):
        start = time.time_ns()
        yield
        self.windows.append(Window(kind, start, time.time_ns()))

    def _pause(self, names, seconds):
        self._note("pause", f"{names} for {seconds:.2f} s")
        self.cluster.send(signal.SIGSTOP, names)
        time.sleep(seconds)
        self.cluster.send(signal.SIGCONT, names)

    def _kill(self, names):
        self._note("kill", names)
        self.cluster.kill(names)

    def _cut_power(self, names):
        self._note("power loss", names)
        self.cluster.cut_power(names)

    def _bring_back(self, names, empty=(), old=()):
        self.cluster.kill(names)
        for name in [*empty, *old]:
            self._note("old disk" if name in old else "empty disk", name)
            self.cluster.replace_disk(name, name in old)
        self.cluster.start()

    @contextlib.contextmanager
    def _cut(self, these, those, one_way=False):
        self._note("cut", f"{these} from {those}{', one way' * one_way}")
        links = {(near, far) for near in these for far in those}
        with self._cut_links(links if one_way else links | {(far, near) for near, far in links}):
            yield

    @contextlib.contextmanager
    def _cut_links(self, links):
        """Each is a sender and a receiver. They are cut besides those that already are."""
        before = self.cut_links
        self._impose_cuts(before | links)
        yield
        self._impose_cuts(before & self.cut_links)

    def _heal(self):
        self._impose_cuts(frozenset())

    def _impose_cuts(self, links):
        for name in {name for link in links ^ self.cut_links for name in link}:
            self.cluster.impose(
                [name],
                cannot_send_to=self.cluster.listeners([receiver for sender, receiver in links if sender == name]),
                cannot_hear=self.cluster.listeners([sender for sender, receiver in links if receiver == name]),
            )
        self.cut_links = links

    def _jump(self, names, millis):
        self._note("clock jump", f"{names} to {millis:+} ms")
        self.cluster.impose(names, wall_offset_millis=millis)

    def _any_crash(self, names):
        self.random.choice([self._kill, self._cut_power])(names)

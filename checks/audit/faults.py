"""Episodes of faults. Each starts on a whole cluster, loses at most two disks, and undoes itself."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Broken, understudy, wait_until
from injector import Injector
from promises import LASTING_SECONDS, LONGEST_WAIT, MOST_DRIFT_PPM, SLOW_SYNC, Window, id_window_seconds
from record import SECOND

HOUR_MILLIS = 3_600_000
WAIT_BEFORE_GOING_ALONE = 8 * SECOND


class Faults(Injector):
    SHORT = ["pauses", "sleeping_primary", "kill_with_leader", "lose_two_disks", "blackout", "last_to_reboot"]
    ALL = SHORT + [
        "kill_rack", "power_loss", "old_disk", "full_disk", "hung_disks", "slow_disks", "cut_pair", "isolate",
        "clock_jumps", "cut_from_servers", "managers_down", "manager_disk", "during_copies",
        "during_handovers", "during_rolling_restart", "blackout_with_old_disk", "one_after_another",
        "rolling_power_loss", "last_member", "damaged_bytes", "one_bad_disk", "drifting_clocks", "during_drain",
        "rolling_reboots", "after_copies", "new_client_with_late_managers", "gateway_dies",
        "lone_node", "old_damage",
    ]

    def _any_passing_fault(self):
        self.random.choice([self.pauses, self.cut_pair, self.cut_from_servers, self.clock_jumps])()

    def pauses(self):
        """Around the lease and the grace, around the time to suspicion, and well past them."""
        for least, most in [(0.2, 0.45)] * 3 + [(0.4, 0.9)] * 3 + [(3, 3)]:
            seconds = self.random.uniform(least, most)
            self._pause(self._nodes(), seconds)
            time.sleep(0.4)

    def cut_from_servers(self):
        """Clients still reach it, so only its leases keep it from answering reads."""
        node = [self.busiest]
        with self._cut(node, self._all_but(node)):
            time.sleep(3)

    def cut_pair(self):
        one, other = self._nodes(2)
        with self._cut([one], [other], one_way=self.random.random() < 0.5):
            time.sleep(self.random.uniform(0.5, 4))

    def isolate(self):
        rack = self.random.choice(self.cluster.racks)
        self._note("cut", f"{rack} from everything")
        self.cluster.impose(rack, loss=1)
        self._linger()
        self.cluster.impose(rack, loss=None)

    def kill_rack(self):
        self._kill(self.random.choice(self.cluster.racks))
        self._linger()
        self.cluster.start()

    def kill_with_leader(self):
        self._note("manager loss", self.leader)
        victims = [self.leader] + self._nodes()
        self._any_crash(victims)
        self._linger()
        self._bring_back(victims)

    def gateway_dies(self):
        """While it holds commands for a silent primary. They are repeated through the other clients."""
        self._cut_power([self.busiest])
        time.sleep(self.random.uniform(0.1, 0.8))
        for port in self.random.sample(self.gateways.ports, min(1, len(self.gateways.ports))):
            self._note("killed gateway", port)
            self.gateways.kill([port])
        self._bring_back([self.busiest])
        self.gateways.start()

    def power_loss(self):
        victims = self._nodes(2)
        self._cut_power(victims)
        self._linger()
        self._bring_back(victims)

    def lose_two_disks(self):
        victims = self._nodes(2)
        self._cut_power(victims)
        self._linger()
        self._bring_back(victims, empty=victims)

    def old_disk(self):
        victims = self._nodes(self.random.choice([1, 2]))
        for name in victims:
            self.cluster.photograph(name)
        self._linger()
        self.cluster.await_whole()
        self._any_crash(victims)
        self._bring_back(victims, old=victims)

    def blackout(self, old=()):
        """Slow syncs first, so that there are unsynced writes to lose."""
        everyone = self.cluster.everyone
        self.cluster.impose(self.cluster.nodes, sync_nanos=50_000_000)
        time.sleep(0.3)
        with self._window("outage"):
            self._cut_power(everyone)
            self.cluster.impose(self.cluster.nodes, sync_nanos=None)
            self._bring_back(everyone, old=old)
        if old:
            self._recover_what_waits()

    def blackout_with_old_disk(self):
        node = self._nodes()
        self.cluster.photograph(node[0])
        self._linger()
        self.cluster.await_whole()
        self.blackout(old=node)

    def one_after_another(self):
        """The second crash meets a partition that has just lost a member, or is about to."""
        victims = self._nodes(2)
        for name in victims:
            self._any_crash([name])
            time.sleep(self.random.uniform(0.3, 1.5))
        self._bring_back(victims, empty=victims[1:])

    def rolling_power_loss(self):
        """The managers shrink partitions onto nodes that are about to fail. One of the last loses its disk."""
        order = self._nodes(len(self.cluster.nodes))
        self._note("rolling power loss", order)
        with self._window("outage"):
            for name in order:
                self.cluster.impose([name], power_off=True)
                time.sleep(0.4)
            self._cut_power(order)
            self._linger()
            lost = self.random.choice(order[-3:])
            self._bring_back(order, empty=[lost])
        self._recover_what_waits()

    def _reboot(self, names):
        """Refused connections give it away sooner than silence would."""
        self.cluster.cut_power(names)
        self.cluster.send(signal.SIGKILL, names)

    def _crash_in_turn(self, crash, late_last):
        """Returns the order. A late last one outlives the others for as long as it may not go on alone."""
        order = self._nodes(len(self.cluster.nodes))
        began = time.monotonic()
        latest = 12 if self.cluster.settings.get("min_copies") == "2" else WAIT_BEFORE_GOING_ALONE / SECOND - 0.7
        dues = [0.4 * n for n in range(len(order))]
        if late_last:
            dues[-1] = self.random.uniform(dues[-2] + 1.2, latest)
        self._note("rolling crash", f"{order}, by {crash.__name__}, the last at {dues[-1]:.1f} s")
        for name, due in zip(order, dues):
            time.sleep(max(0, began + due - time.monotonic()))
            crash([name])
        self._linger()
        return order

    def rolling_reboots(self):
        with self._window("outage"):
            order = self._crash_in_turn(self._reboot, late_last=False)
            self._bring_back(order, empty=[self.random.choice(order[-4:])])
        self._recover_what_waits()

    def last_to_reboot(self):
        """The node that outlived all others loses its disk, so it must not have become the only holder."""
        with self._window("outage"):
            order = self._crash_in_turn(self._reboot, late_last=True)
            self._bring_back(order, empty=order[-1:])
        self._recover_what_waits()

    def lone_node(self):
        """It must wait before it goes on without the other nodes. They return first, and must lose none of its writes."""
        lone = [self.busiest]
        others = [name for name in self.cluster.nodes if name not in lone]
        with self._window("outage"):
            began = time.time_ns()
            self._any_crash(others)
            time.sleep(1)
            if self.cluster.settings.get("min_copies") == "2":
                with self._window("not_alone"):
                    time.sleep(LASTING_SECONDS)
            else:
                self.windows.append(Window("not_alone", time.time_ns(), began + WAIT_BEFORE_GOING_ALONE))
                with self._window("serving"):
                    time.sleep(max(0, began + LONGEST_WAIT - time.time_ns()) / SECOND)
            self._cut_power(lone)
            self._bring_back(others)
            time.sleep(LASTING_SECONDS)
            self._bring_back(lone)

    def last_member(self):
        """One rack takes writes beside stand-ins. Then one of its nodes loses its disk."""
        *gone, last = self.random.sample(self.cluster.racks, len(self.cluster.racks))
        victims = sum(gone[:2], [])
        self._any_crash(victims)
        time.sleep(self.random.uniform(0.7, 3))
        lost = [self.random.choice(last)]
        with self._window("outage"):
            self._cut_power(lost)
            self._bring_back(victims + lost, empty=lost)
        self._recover_what_waits()

    def _damage(self, node, kinds):
        self._any_crash(node)
        self.cluster.kill(node)
        for _ in range(3):
            self._note("flipped bit", f"{node} {self.cluster.flip_bit(node[0], kinds, self.random)}")
        self.cluster.start()

    def damaged_bytes(self):
        self._damage(self._nodes(), ["log-*", "checkpoint*", "store-*"])

    def old_damage(self):
        """Once its log is repaired the node counts as intact, also after a torn write, so two other disks are lost."""
        repaired, *others = self._holders()
        self._damage([repaired], ["log-*"])
        time.sleep(1)
        self.cluster.await_whole()
        # A busy machine cuts the three one by one. The managers could drop the repaired node meanwhile, or a stream
        # leave it out, and its disk would then owe nothing.
        self.cluster.send(signal.SIGSTOP, self.cluster.managers)
        self.cluster.impose([repaired], sync_nanos=50_000_000)
        time.sleep(0.3)
        with self._window("outage"):
            self._cut_power([repaired] + others)
            self.cluster.send(signal.SIGCONT, self.cluster.managers)
            self.cluster.impose([repaired], sync_nanos=None)
            self._bring_back([repaired] + others, empty=others)
        self._recover_what_waits()

    def one_bad_disk(self):
        fault, key, value = self.random.choice(
            [("hung disk", "disk_stalled", True), ("slow disk", "sync_nanos", SLOW_SYNC)]
        )
        self._note(fault, self.busiest)
        self.cluster.impose([self.busiest], **{key: value})
        time.sleep(5)
        self.cluster.impose([self.busiest], **{key: None})

    def full_disk(self):
        """The log is preallocated, so a restart makes sure that the node needs room."""
        node = self._nodes()
        self._note("full disk", node)
        self.cluster.impose(node, disk_full=True)
        time.sleep(4)
        self._kill(node)
        self.cluster.launch()
        time.sleep(4)
        self.cluster.impose(node, disk_full=None)
        time.sleep(1)
        self.cluster.start()

    def hung_disks(self):
        self._hold_up_every_partition("hung disk", "no_acks", "disk_stalled", True)

    def slow_disks(self):
        self._hold_up_every_partition("slow disk", "slow", "sync_nanos", SLOW_SYNC)

    def _hold_up_every_partition(self, fault, window, key, value):
        """With two good disks and no manager to drop a member, every write needs a bad disk."""
        bad = self._nodes(len(self.cluster.nodes) - 2)
        with self._window("outage"):
            self.cluster.send(signal.SIGSTOP, self.cluster.managers)
            self._note(fault, bad)
            self.cluster.impose(bad, **{key: value})
            time.sleep(0.7)
            with self._window(window):
                time.sleep(2)
            self.cluster.impose(bad, **{key: None})
            self.cluster.send(signal.SIGCONT, self.cluster.managers)

    def clock_jumps(self):
        for name in self._nodes(2) + [self.leader]:
            self._jump([name], self.random.choice([-1, 1]) * self.random.choice([700, 20_000, HOUR_MILLIS]))
            time.sleep(1)
            self._jump([name], 0)

    def drifting_clocks(self):
        """The primary's lease lasts as long, and its peers' grace as little, as the promises allow."""
        self._note("clock drift", self.busiest)
        began = time.monotonic()
        self.cluster.impose(self.cluster.nodes, drift_ppm=MOST_DRIFT_PPM)
        self.cluster.impose([self.busiest], drift_ppm=-MOST_DRIFT_PPM)
        self.cut_from_servers()
        self.cluster.impose(self.cluster.nodes, drift_ppm=None)
        self.drifted_seconds += (time.monotonic() - began) * MOST_DRIFT_PPM / 10**6

    def new_client_with_late_managers(self):
        """A new client must date its ids rightly. Only an id that is really older than the window may expire."""
        self._jump(self.cluster.managers, -HOUR_MILLIS)
        time.sleep(0.3)
        self.cluster.ask("call", "append", "newcomer", "hello")
        asked = time.time()
        request_id = self.cluster.ask("call", "--new-id").strip()
        issued = int(request_id.rsplit("-", 1)[1]) / 1000
        if not asked - self.drifted_seconds <= issued <= time.time() + self.drifted_seconds:
            raise Broken(f"{request_id} was asked for at {asked:.3f}, and is dated wrongly", "P3")
        try:
            self.cluster.ask("call", "--id", request_id, "append", "newcomer", "hello")
        except Broken as failed:
            if "expired" not in str(failed) or time.time() - issued < id_window_seconds(self.cluster.settings):
                raise
            self._note("id outlived its window", f"after {time.time() - issued:.1f} s")
        self._jump(self.cluster.managers, 0)

    def sleeping_primary(self):
        """It wakes deposed and hears no news, and a client that has heard none either reads from it.

        The writers find its successor by reading, since a write that it cannot commit would hold up those reads.
        """
        node = [self.busiest]
        self.tell_recorder("toggle reader")
        self.tell_recorder("toggle writes")
        time.sleep(0.2)
        with self._cut(node, self._all_but(node)):
            time.sleep(0.05)
            set_back = self.random.random() < 0.5
            if set_back:
                self._jump(node, -3000)
            self._note("pause", node)
            self.cluster.send(signal.SIGSTOP, node)
            time.sleep(2)
            self.tell_recorder("toggle writes")
            time.sleep(1)
            self.tell_recorder("toggle reader")
            time.sleep(0.15)  # So that reads are in its sockets before any of its timers can fire.
            self.cluster.send(signal.SIGCONT, node)
            time.sleep(1)
        if set_back:
            self._jump(node, 0)

    def managers_down(self):
        self._note("manager loss", "all")
        with self._window("outage"):
            self._any_crash(self.cluster.managers)
            time.sleep(1)
            with self._window("serving"):
                time.sleep(3)
            self._bring_back(self.cluster.managers)

    def manager_disk(self):
        old = self.random.random() < 0.5
        victim = [self.leader]
        if old:
            self.cluster.photograph(self.leader)
            self._pause(self._nodes(), 2)
        self._note("manager loss", self.leader)
        self._any_crash(victim)
        self._pause(self._nodes(), 2)
        self._bring_back(victim, empty=[] if old else victim, old=victim if old else [])

    def during_copies(self):
        receiver, other = self._nodes(2)
        self._kill([receiver])
        self.cluster.impose([receiver], link_mbit=8)
        self._bring_back([receiver], empty=[receiver])
        self._linger()
        if self.cluster.status()["copies_running"]:
            self._note("met running copies", receiver)
        victims = [self.random.choice([receiver, other, self.leader])]
        self._any_crash(victims)
        self.cluster.impose([receiver], link_mbit=None)
        self._bring_back(victims)
        self._any_passing_fault()

    def after_copies(self):
        """Copies that have only just been taken in must outlive a crash, since the senders' disks are then lost."""
        receiver, *senders = self._holders()
        self._kill([receiver])
        self._bring_back([receiver], empty=[receiver])
        time.sleep(1)
        self.cluster.await_whole()
        with self._window("outage"):
            self._cut_power([receiver] + senders)
            self._bring_back([receiver] + senders, empty=senders)
        self._recover_what_waits()

    def during_drain(self):
        leaving, other = self._nodes(2)
        self._note("drain", leaving)
        with ThreadPoolExecutor() as pool:
            drain = pool.submit(self.cluster.ask, "drain", leaving)
            self._linger()
            self._any_crash([other])
            self._bring_back([other])
            drain.result()
        self.cluster.ask("undrain", leaving)

    def upgrade(self):
        """All at once, as the changelog asks. The new build meets files that the old one left at a power loss."""
        self.tell_recorder("add ballast")
        self._note("upgrade", "all")
        names_its_code = bool(self.cluster.kept_versions())
        everyone, nodes = self.cluster.everyone, self.cluster.nodes
        self.cluster.impose(nodes, sync_nanos=50_000_000)
        time.sleep(0.3)
        with self._window("outage"):
            self._cut_power(everyone)
            self._bring_back(everyone)
            if not names_its_code and (versions := self.cluster.kept_versions()):
                self.cluster.set("logged_by", versions[0])
                self._bring_back(nodes)
            if self.cluster.is_on_heap():
                self._interrupt_conversion()
            self.cluster.impose(nodes, sync_nanos=None)

    def _interrupt_conversion(self):
        """A node dies once the first partitions are converted, and the power fails once a few more are."""
        def converted():
            return self.cluster.times_nodes_logged("is converted")

        wait_until(converted, "a partition was converted", 90)
        victim, before = self._nodes(), converted()
        self._note("kill", victim)
        self.cluster.kill(victim)
        with contextlib.suppress(Broken):
            wait_until(lambda: converted() > before, "another was converted", 2)
        self._cut_power(self.cluster.everyone)
        self._note("interrupted conversion", f"after {converted()} replicas")
        self._bring_back(self.cluster.everyone)

    def during_handovers(self):
        leaving, other = self._nodes(2)
        self._note("planned restart", leaving)
        self.cluster.send(signal.SIGTERM, [leaving])
        time.sleep(self.random.uniform(0, 0.1))
        self._any_crash([other])
        self.cluster.kill([leaving], signal.SIGTERM)
        self._bring_back([other])

    def during_rolling_restart(self):
        names = self._nodes(2) + [self.leader]
        for name in names:
            self._note("planned restart", name)
        with ThreadPoolExecutor() as pool:
            restart = pool.submit(understudy, "cluster", "restart", "--dir", self.cluster.root, *names)
            for _ in range(3):
                self._any_passing_fault()
            restart.result()

"""Episodes in which machines stay away while others return, some of them from old images."""

import signal
import time

from changes import Changes
from promises import LASTING_SECONDS, LONGEST_WAIT, Violation
from record import SECOND

MINUTES_AWAY_SECONDS = 130


class Absences(Changes):
    ALL = Changes.ALL + [
        "killed_and_two_stay_away", "planned_reboot_and_one_stays_away", "last_killed_never_returns",
        "blackout_and_a_node_stays_away", "last_rebooted_never_returns", "blackout_and_a_manager_stays_away",
        "manager_killed_while_another_is_away", "manager_rebooted_while_another_is_away",
        "old_images_after_a_reboot", "old_images_without_a_reboot", "old_image_of_a_clean_stop",
        "old_image_of_a_manager", "managers_lose_their_disks", "returns_after_minutes",
        "rebuild_with_old_images", "rebuild_with_an_empty_node", "blackout_with_a_late_manager_and_an_empty_node",
    ]
    KNOWN_TO_FAIL = ["rebuild_with_an_empty_node_and_no_operator"]

    # These must resume unaided, so the outage ends while some are still away.

    def _return_without(self, absent, down, empty=()):
        self.cluster.impose(absent, loss=1)
        self._note("stays away", absent)
        self._bring_back(down, empty=empty)

    def _outlast_limit(self, absent):
        time.sleep(LASTING_SECONDS)
        self.cluster.impose(absent, loss=None)

    def killed_and_two_stay_away(self):
        absent = self._holders()[:2]
        with self._window("outage"):
            self.cluster.send(signal.SIGSTOP, self.cluster.everyone)
            self._kill(self.cluster.everyone)
            self._return_without(absent + [self.leader], self.cluster.everyone)
        self._outlast_limit(absent + [self.leader])

    def planned_reboot_and_one_stays_away(self):
        absent = self._nodes()
        self._note("planned reboot", "all nodes")
        with self._window("outage"):
            self.cluster.kill(self.cluster.nodes, signal.SIGTERM)
            self.cluster.lose_proofs(self.cluster.nodes)
            self._return_without(absent, self.cluster.nodes)
        self._outlast_limit(absent)

    def last_killed_never_returns(self):
        with self._window("outage"):
            order = self._crash_in_turn(self.cluster.kill, late_last=True)
            self._return_without(order[-1:], order, empty=order[-1:])
        self._outlast_limit(order[-1:])

    def blackout_and_a_manager_stays_away(self):
        absent = [self.random.choice(self.cluster.managers)]
        with self._window("outage"):
            self._cut_power(self.cluster.everyone)
            self._return_without(absent, self.cluster.everyone)
        self._outlast_limit(absent)

    def _lose_a_node_and_two_managers(self, crash):
        """The node needs a decision. One manager returns, and the other, which is given back, does not."""
        absent, returning = self.random.sample(self.cluster.managers, 2)
        self._note("manager loss", [absent, returning])
        self._cut_power([absent])
        self._linger()
        crash([returning])
        self._cut_power([self.busiest])
        self._return_without([absent, self.busiest], [absent, returning, self.busiest])
        return absent

    def manager_killed_while_another_is_away(self):
        with self._window("outage"):
            absent = self._lose_a_node_and_two_managers(self._kill)
        self._outlast_limit([absent, self.busiest])

    # In these, those that answer have all been rebooted. They may wait, but must say for whom.

    def _give_up_if_awaited(self, absent):
        time.sleep(LONGEST_WAIT / SECOND)
        status = self.cluster.status()
        if status["awaited"] == [absent]:
            if absent in self.cluster.managers:
                self._note("write-off", absent)
                self.cluster.ask("write-off", absent, "--yes")
            self._recover_what_waits()
        elif status["awaited"] or not status["manager_leader"] or status["serving"] < status["partitions"]:
            self.violations.append(Violation("P4", "a wait that does not name the absent", (absent, status)))
        return status

    def blackout_and_a_node_stays_away(self):
        absent = self._nodes()
        held = sum(loop["replicas"] for loop in self._loops_of(absent[0]))
        with self._window("outage"):
            self._cut_power(self.cluster.everyone)
            self._return_without(absent, self.cluster.everyone)
            status = self._give_up_if_awaited(absent[0])
        if status.get("serving", 0) < status.get("partitions", 0) - held:
            self.violations.append(Violation("P4", "more partitions wait than the absent node held", (held, status)))
        self._outlast_limit(absent)

    def last_rebooted_never_returns(self):
        with self._window("outage"):
            order = self._crash_in_turn(self._reboot, late_last=True)
            self._return_without(order[-1:], order)
            self._give_up_if_awaited(order[-1])
        self._outlast_limit(order[-1:])

    def manager_rebooted_while_another_is_away(self):
        with self._window("outage"):
            absent = self._lose_a_node_and_two_managers(self._cut_power)
            self._give_up_if_awaited(absent)
        self._outlast_limit([absent, self.busiest])

    # In these, only the absent have all the writes or decisions. Nobody may go on without them.

    def _return_old_before_the_intact(self, old, intact, reboot):
        """The managers are down meanwhile, so that they hear nothing that gives the images away."""
        with self._window("outage"):
            self.cluster.send(signal.SIGSTOP, self.cluster.managers)
            for name in old:
                if not self.cluster.has_image(name):
                    self.cluster.photograph(name)
            time.sleep(self.random.choice([0.15, 1, 3]))
            self.cluster.send(signal.SIGSTOP, self.cluster.nodes)
            self._kill(self.cluster.everyone)
            if reboot:
                self._note("reboot", "all nodes")
                self.cluster.lose_proofs(self.cluster.nodes)
            self.cluster.impose(intact, loss=1)
            self._bring_back(self.cluster.nodes, old=old)
            self._outlast_limit(intact)
            if reboot:
                self._recover_what_waits()

    def _return_old_holders(self, reboot):
        holders = self._holders()
        count = self.random.choice([1, 1, 2])
        self._return_old_before_the_intact(holders[:count], holders[count:], reboot)

    def old_images_after_a_reboot(self):
        self._return_old_holders(reboot=True)

    def old_images_without_a_reboot(self):
        self._return_old_holders(reboot=False)

    def old_image_of_a_clean_stop(self):
        old, *intact = self._holders()
        self._note("planned restart", old)
        self.cluster.kill([old], signal.SIGTERM)
        self.cluster.photograph(old)
        self.cluster.start()
        time.sleep(1)
        self.cluster.await_whole()
        self._return_old_before_the_intact([old], intact, reboot=True)

    def old_image_of_a_manager(self):
        """Two managers drop a node. One of them forgets that, and then meets the third and that node."""
        informed, forgetful, ignorant = self.random.sample(self.cluster.managers, 3)
        far_side = [ignorant, self.busiest]
        with self._cut([ignorant], [informed, forgetful]):
            time.sleep(2)
            self.cluster.photograph(forgetful)
            with self._cut(far_side, self._all_but(far_side)):
                time.sleep(4)
                with self._window("outage"):
                    self._any_crash([forgetful])
                    self._heal()
                    far_side.append(forgetful)
                    with self._cut(far_side, self._all_but(far_side)):
                        self._bring_back([forgetful], old=[forgetful])
                        time.sleep(LASTING_SECONDS)

    def managers_lose_their_disks(self):
        """A node has been dropped, and it returns for the rebuild with the configurations of before."""
        lost = self.random.sample(self.cluster.managers, self.random.choice([2, 3]))
        self._any_crash([self.busiest])
        time.sleep(2)
        with self._window("outage"):
            self._note("manager loss", lost)
            self._any_crash(lost)
            self.cluster.impose([self.busiest], loss=1)
            self._bring_back(lost + [self.busiest], empty=lost)
            time.sleep(3)
            self.cluster.impose([self.busiest], loss=None)
            self._note("rebuild of the managers", lost)
            self.cluster.ask("rebuild-managers", "--yes")
            if len(lost) == len(self.cluster.managers):
                self._recover_what_waits()
        self.cluster.await_whole()
        self.lose_two_disks()

    def _rebuild_after(self, old=(), empty=()):
        lost = self.random.sample(self.cluster.managers, self.random.choice([2, 3]))
        with self._window("outage"):
            self._note("manager loss", lost)
            self._any_crash([*lost, *old, *empty])
            self._bring_back([*lost, *old, *empty], empty=[*lost, *empty], old=old)
            self._note("rebuild of the managers", lost)
            self.cluster.ask("rebuild-managers", "--yes")

    def rebuild_with_old_images(self):
        """The images name members of before, and only the third holder knows better."""
        *old, intact = self._holders()
        for name in old:
            self.cluster.photograph(name)
        self._pause([intact], 2)
        self.cluster.await_whole()
        self._rebuild_after(old=old)
        self._recover_what_waits()

    def rebuild_with_an_empty_node(self):
        self._rebuild_after(empty=self._nodes())
        self._recover_what_waits()

    def rebuild_with_an_empty_node_and_no_operator(self):
        """Two intact replicas answer, so here the wait for `recover` counts."""
        self._rebuild_after(empty=self._nodes())
        time.sleep(LASTING_SECONDS)
        self._recover_what_waits()

    def blackout_with_a_late_manager_and_an_empty_node(self):
        """Every manager returns with its disk, and each partition keeps two."""
        late = [self.random.choice(self.cluster.managers)]
        with self._window("outage"):
            self._cut_power(self.cluster.everyone)
            self._return_without(late, self.cluster.everyone, empty=self._nodes())
            time.sleep(12)
            self.cluster.impose(late, loss=None)
            self._recover_what_waits()

    def returns_after_minutes(self):
        """One slept as a primary, and one crashed. Both have been replaced meanwhile."""
        sleeper = [self.busiest]
        crashed = [self.random.choice([name for name in self.cluster.nodes if name not in sleeper])]
        self._any_crash(crashed)
        self._note("minutes away", sleeper + crashed)
        self._pause(sleeper, MINUTES_AWAY_SECONDS)
        self._bring_back(crashed)
        time.sleep(10)
        self.cluster.await_whole()
        self.lose_two_disks()

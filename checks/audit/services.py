"""Episodes in which the service itself changes or misbehaves. They need the one in Moody.java."""

import time

from promises import LASTING_SECONDS
from rejoins import Rejoins

CALL_TIME_SECONDS = 5


class Services(Rejoins):
    OWN = [
        "behaviour_changes", "half_an_upgrade", "bad_calls", "slow_calls", "nagging_reader", "bad_call_and_crash",
        "overloaded_node",
        "relieved_node",
    ]

    def _upgrade(self, name):
        self._note("changed behaviour", name)
        self.cluster.await_whole()
        if self.random.random() < 0.5:
            self.cluster.restart(name)
        else:
            self._any_crash([name])
            self._bring_back([name])

    def behaviour_changes(self):
        """The blackout then makes the new code meet a log that the old code wrote."""
        self.cluster.install_next_edition()
        for name in self._nodes(len(self.cluster.nodes)):
            self._upgrade(name)
        self._pause(self._nodes(), 1)
        self.blackout()

    def half_an_upgrade(self):
        """The two editions take over from each other, until a blackout upgrades the rest at once."""
        self.cluster.install_next_edition()
        for name in self._nodes(len(self.cluster.nodes) // 2):
            self._upgrade(name)
        for name in self._nodes(3):
            self.cluster.await_whole()
            self._pause([name], 2)
        self.blackout()

    def _misbehave(self, misdeed, method):
        self._note("bad call", f"{method}, {misdeed}")
        self.tell_recorder(f"misbehave {method} {misdeed}")

    def bad_calls(self):
        for misdeed in ("overflow", "error", "hoard"):
            for method in ("append", "list"):
                self._misbehave(misdeed, method)
                time.sleep(2)
        self.blackout()

    def slow_calls(self):
        """A node may keep a thread for each, and is allowed to stop at eight, so all are restarted."""
        for misdeed in ("spin", "sleep"):
            for method in ("append", "list"):
                self._misbehave(misdeed, method)
                time.sleep(CALL_TIME_SECONDS + 3)
        self.blackout()

    def nagging_reader(self):
        """A client gives up on a read that never ends, and asks again, twice a second."""
        with self._answers_take_long():
            for misdeed in ("sleep", "spin"):
                self._note("repeated bad call", f"list, {misdeed}")
                self.tell_recorder(f"nag with {misdeed}")
                time.sleep(LASTING_SECONDS)
        self.tell_recorder("stop nagging")
        self.blackout()

    def relieved_node(self):
        """Only an overload that lasts moves roles."""
        self.overloaded_node(seconds_for_relief=40)

    def overloaded_node(self, seconds_for_relief=0):
        """Others fail meanwhile, and at the end it loses power with whatever it is behind."""
        slow = [self.busiest]
        self._note("overload", slow)
        self.cluster.slow_down_service(self.busiest)
        with self._answers_take_long():
            for _ in range(seconds_for_relief):
                if self.cluster.managers_have_logged(f"{slow[0]} cannot keep up"):
                    self._note("shed load", slow)
                    break
                time.sleep(1)
            time.sleep(self.random.uniform(2, 6))
            self._lose_for_long([self.random.choice([name for name in self.cluster.nodes if name not in slow])])
            self._any_passing_fault()
        self.blackout()

    def bad_call_and_crash(self):
        """The primary dies while the call runs, so its successor meets the call too."""
        primary = self._primary_of(self.tell_recorder("name the hottest user"))
        self._misbehave(self.random.choice(["spin", "sleep"]), "append")
        time.sleep(self.random.uniform(0.1, CALL_TIME_SECONDS))
        self._any_crash([primary])
        time.sleep(CALL_TIME_SECONDS + 3)
        self._bring_back([primary])
        self.cluster.await_whole()
        self.blackout()

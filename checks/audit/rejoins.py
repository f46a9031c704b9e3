"""Episodes in which more fails while a node that has missed much is still rejoining. They bite most on three nodes."""

import time

from lasting import Lasting

REJOINING_MBIT = 40


class Rejoins(Lasting):
    ALL = Lasting.ALL + [
        "pauses_during_rejoin", "stand_in_crashes", "stand_in_outlives_primary", "blackout_during_rejoin",
        "leader_and_node_die_during_rejoin",
    ]

    def _begin_rejoin(self):
        """Returns the rejoining node and two that share partitions with it, whose links are narrow until `_widen`."""
        returning, *others = self._holders()
        self._any_crash([returning])
        self.tell_recorder("add ballast")
        self.cluster.impose(others, link_mbit=REJOINING_MBIT)
        self._bring_back([returning])
        self._note("rejoin", returning)
        time.sleep(self.random.uniform(0, 2))
        return returning, *others

    def _widen(self):
        self.cluster.impose(self.cluster.nodes, link_mbit=None)

    def pauses_during_rejoin(self):
        for name in reversed(self._begin_rejoin()):
            self._pause([name], self.random.uniform(1, 3))
            time.sleep(self.random.uniform(0, 1))
        self._widen()

    def stand_in_crashes(self):
        returning, second, _ = self._begin_rejoin()
        self._any_crash([second])
        self._linger()
        self._any_crash([returning])
        self._widen()
        self._bring_back([returning, second])

    def stand_in_outlives_primary(self):
        """The newest writes are then only on the stand-in, and older ones only on the node that it stood in for."""
        returning, second, last = self._begin_rejoin()
        self._any_crash([second])
        self._linger()
        with self._window("outage"):
            victims = [last] + [returning] * self.random.randrange(2)
            self._cut_power(victims)
            self._widen()
            self._bring_back([second, *victims], empty=[last])
        self._recover_what_waits()

    def blackout_during_rejoin(self):
        _, second, _ = self._begin_rejoin()
        self._kill([second])
        self._linger()
        self._widen()
        self.blackout()

    def leader_and_node_die_during_rejoin(self):
        _, second, _ = self._begin_rejoin()
        self._note("manager loss", self.leader)
        self._any_crash([self.leader, second])
        time.sleep(5)
        self._widen()
        self._bring_back([self.leader, second])

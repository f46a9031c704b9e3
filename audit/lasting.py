"""Episodes whose fault outlasts P4's limit, so that its end cannot stand in for a failover."""

import time

from changes import Changes
from promises import LONGEST_WAIT
from record import SECOND

LASTING_SECONDS = LONGEST_WAIT / SECOND + 2


class Lasting(Changes):
    ALL = Changes.ALL + [
        "lasting_pause", "lasting_cut_from_servers", "lasting_cut_pair", "lasting_hung_disk",
        "lasting_loss_of_rack_and_leader",
    ]

    def lasting_pause(self):
        self._pause([self.busiest], LASTING_SECONDS)

    def lasting_cut_from_servers(self):
        """It never learns that it was deposed, so each client has to find that out elsewhere."""
        with self._cut([self.busiest], self._all_but([self.busiest])):
            time.sleep(LASTING_SECONDS)

    def lasting_cut_pair(self):
        rack = self._rack_of(self.busiest)
        other = self.random.choice([name for name in self.cluster.nodes if name not in rack])
        with self._cut([self.busiest], [other], one_way=self.random.random() < 0.5):
            time.sleep(LASTING_SECONDS)

    def lasting_hung_disk(self):
        self._note("hung disk", self.busiest)
        self.cluster.impose([self.busiest], disk_stalled=True)
        time.sleep(LASTING_SECONDS)
        self.cluster.impose([self.busiest], disk_stalled=None)

    def lasting_loss_of_rack_and_leader(self):
        self._note("manager loss", self.leader)
        victims = [self.leader] + self._rack_of(self.busiest)
        self._any_crash(victims)
        time.sleep(LASTING_SECONDS)
        self._bring_back(victims)

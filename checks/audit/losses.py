"""Episodes that really lose writes, and so end a run. The operator accepts the loss with `recover`.

Three nodes each hold every partition. One of them, the former member, goes down. It returns when the
logs no longer reach it, and the other two lose their disks during its full copies. By P1 it still has
all that was acknowledged before it went down.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Broken, wait_until
from injector import Injector
from promises import Violation, Window

COPY_MBIT = 8
OPERATOR_READS_SECONDS = 10


class Losses(Injector):
    ALL = ["copy_from_last_member", "copy_from_two_members", "copy_with_power_loss"]
    SHAPE = (3, 3, 12)
    SETTINGS = {"segment_bytes": "256KiB", "checkpoint_bytes": "1MiB", "log_bytes": "4MiB"}

    def copy_from_last_member(self):
        self._lose_holders_during_copies(members_left=1, former_crashes=False)

    def copy_from_two_members(self):
        self._lose_holders_during_copies(members_left=2, former_crashes=False)

    def copy_with_power_loss(self):
        """The former member goes down with the others, so what it kept must be on its disk."""
        self._lose_holders_during_copies(members_left=1, former_crashes=True)

    def _lose_holders_during_copies(self, members_left, former_crashes):
        former, *holders = self._nodes(3)
        self.tell_recorder("toggle keeping for repeats")
        time.sleep(6)
        self.tell_recorder("toggle keeping for repeats")
        self.cluster.await_whole()
        with self._window("lost"):
            doomed_from = time.time_ns()
            self._any_crash([former])
            self.cluster.kill([former])
            self.tell_recorder("add ballast")
            down = holders[members_left:]
            if down:
                self._cut_power(down)  # It stays frozen, so that only the former member is started.
                time.sleep(2)
            self.cluster.impose(self.cluster.nodes, link_mbit=COPY_MBIT)
            self.cluster.start()
            self._await_part_of_the_copies(former)
            with self._window("outage"):
                victims = holders[:members_left] + [former] * former_crashes
                self._cut_power(victims)
                self.windows.append(Window("doomed", doomed_from, time.time_ns()))
                self.cluster.impose(self.cluster.nodes, link_mbit=None)
                self._bring_back(victims + down, empty=holders)
                time.sleep(10)  # The clients go on, and any stale answer is in the record.
                self.tell_recorder("give up")
                self._recover_all()

    def _await_part_of_the_copies(self, former):
        """The ballast makes them 32 MB in all."""
        goal = self.cluster.stored_bytes(former) + self.random.randrange(3_000_000, 12_000_000)
        wait_until(lambda: self.cluster.stored_bytes(former) > goal, f"{former} received copies", 60, 0.2)
        status = self.cluster.status()
        self.diary("  " + ", ".join(f"{key} {status[key]}" for key in ("under_replicated", "copies_running")))

    def _recover_all(self):
        offers = self._offers()
        if not offers:
            raise Broken("no partition needed `recover`, so this run shows nothing", "audit")
        time.sleep(OPERATOR_READS_SECONDS)
        for offer in offers:
            self._note("recover", f"{offer['partition']}: {offer['loss']}")
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(self._accept, offers))

    def _accept(self, offer):
        """Nothing has happened since the offer, so it must hold. If not, new ones let the data be judged still."""
        for _ in range(10):
            try:
                self.cluster.ask("recover", "--accept-loss", offer["version"], offer["partition"])
                return
            except Broken as refusal:
                self.violations.append(Violation("operations", "`recover` refused its own offer", str(refusal)))
                offer = self._offer(offer["partition"]) or offer

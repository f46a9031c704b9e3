"""Episodes in which an operator changes the cluster while something else fails."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import understudy, wait_until
from faults import Faults


class Changes(Faults):
    ALL = Faults.ALL + ["node_joins", "node_leaves", "dead_node_leaves", "manager_replaced", "mixed_leases"]

    def _add_node(self):
        name = self.cluster.add_node()
        self._note("added node", name)
        return name

    def _rack_of(self, name):
        """A node leaves the rack that has just gained one, so that the cluster keeps its shape."""
        return next(rack for rack in self.cluster.racks if name in rack)

    def _older_in_rack_of(self, newcomer):
        return self.random.choice([name for name in self._rack_of(newcomer) if name != newcomer])

    def _remove_node(self, name):
        self._note("removed node", name)
        self.cluster.remove_node(name)

    def _await_share(self, name, of):
        wait_until(lambda: any(loop[of] for loop in self._loops_of(name)), f"{name} was given {of}", 90)

    def node_joins(self):
        """Two disks are lost while replicas move to the new node, so no move may leave fewer copies than before."""
        newcomer = self._add_node()
        self._await_share(newcomer, "replicas")
        self.lose_two_disks()
        self.cluster.await_whole()
        self._remove_node(self.random.choice(self._rack_of(newcomer)))

    def node_leaves(self):
        """A node and the managers' leader fail while another node is being removed."""
        leaving = self._older_in_rack_of(self._add_node())
        other = self.random.choice([name for name in self.cluster.nodes if name != leaving])
        self.cluster.await_whole()
        with ThreadPoolExecutor() as pool:
            removal = pool.submit(self._remove_node, leaving)
            time.sleep(self.random.uniform(0.7, 2))
            victims = [other, self.leader]
            self._note("manager loss", self.leader)
            self._any_crash(victims)
            self._pause([leaving], self.random.uniform(0.2, 1.5))
            removal_error = removal.exception()
        self._bring_back(victims, empty=[other])
        if removal_error:
            raise removal_error
        self.cluster.await_whole()
        self.lose_two_disks()

    def dead_node_leaves(self):
        """Once it is removed its replicas must be elsewhere, since two more disks are lost."""
        dead = [self._older_in_rack_of(self._add_node())]
        self._any_crash(dead)
        self.cluster.kill(dead)
        self._remove_node(dead[0])
        self.cluster.await_whole()
        self.lose_two_disks()

    def mixed_leases(self):
        """A primary whose lease setting is far longer than its peers' grace is cut off from them."""
        self._note("other settings", self.busiest)
        self.cluster.restart_with_lease(self.busiest, "1600ms")
        self._await_share(self.busiest, "primaries")
        time.sleep(3)
        self.cut_from_servers()
        self.cluster.await_whole()
        self.cluster.restart(self.busiest)

    def manager_replaced(self):
        """Then another manager fails, so that the new one is needed for the next decision."""
        replaced, other = self.random.sample(self.cluster.managers, 2)
        self._note("replaced manager", replaced)
        with ThreadPoolExecutor() as pool:
            replacing = pool.submit(understudy, "cluster", "replace-manager", "--dir", self.cluster.root, replaced)
            for _ in range(3):
                self._pause(self._nodes(), self.random.uniform(0.5, 2))
            replacing.result()
        self._note("manager loss", other)
        victims = [other] + self._nodes()
        self._any_crash(victims)
        time.sleep(3)
        self._bring_back(victims)

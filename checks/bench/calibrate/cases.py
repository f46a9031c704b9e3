"""The scenarios that run both on real processes and in the emulator."""
from dataclasses import dataclass, field

WRITES = "{ append = 50, mark_read = 20, delete = 5 }"
PRODUCTION = "{ append = 50, mark_read = 20, delete = 5, list = 10, unread = 15 }"
APPENDS = "{ append = 1 }"
READS = "{ unread = 1 }"


@dataclass
class Case:
    name: str
    fitted: bool
    nodes: int
    rate: int = 0
    in_flight: int = 0
    mix: str = WRITES
    body: tuple = (20, 200)
    keep: int = 100
    partitions: int = 0
    loops: int = 1
    clients: int = 2
    paced: bool = False
    lost: tuple = ()
    options: list = field(default_factory=list)

    @property
    def dense(self):
        return self.in_flight > 0 or self.rate >= 3000 * self.nodes

    @property
    def seconds(self):
        return 4 if self.lost else 8

    def scenario(self, warmup_s, duration_s, sync_us=1000):
        """The hardware describes one machine's loopback, and only the emulator reads it."""
        partitions = self.partitions or 75 * self.nodes * self.loops
        load = f"in_flight = {self.in_flight}" if self.in_flight else f"rate = {self.rate}"
        fault = f'[[fault]]\nat = "500ms"\ndo = "pause"\ntarget = {list(self.lost)}\n'
        return f"""
[fleet]
nodes = {self.nodes}
racks = {min(self.nodes, 8)}
managers = 3
partitions = {partitions}
loops = {self.loops}
latency = "30us"
network_mbit = 40_000
disk_sync = "{sync_us}us"
disk_mb_s = 2000

[workload]
users = {200 * partitions}
zipf = 0.7
clients = {self.clients}
{load}
warmup = "{warmup_s}s"
duration = "{duration_s}s"
body_bytes = {list(self.body)}
mix = {self.mix}
keep = {self.keep}

[settings]
{"" if self.paced else 'turn_gap = "0ms"'}

{fault if self.lost else ""}
""".replace("'", '"')


# Pacing follows the whole machine, which the emulator does not have, so no fitted case is paced. The
# dense ones run at their peak, where batches are so large that their size hardly matters.
CASES = [
    Case("idle", False, nodes=16, rate=10),
    Case("sparse-writes", True, nodes=6, rate=2250),
    Case("sparse-reads", True, nodes=6, rate=6000, mix=READS),
    Case("sparse-fleet", True, nodes=8, rate=1500),
    Case("dense-writes", True, nodes=3, in_flight=4096, mix=APPENDS, body=(20, 20)),
    Case("dense-reads", True, nodes=3, in_flight=4096, mix=READS),
    Case("large-writes", True, nodes=3, in_flight=1024, mix=APPENDS, body=(2000, 2000), keep=2),
    Case("reports", True, nodes=8, loops=24, partitions=1920, rate=10),
    Case("failure", True, nodes=8, partitions=30_000, rate=500, lost=("rack:1",)),
    Case("production", False, nodes=8, rate=4000, mix=PRODUCTION),
    Case("production-paced", False, nodes=12, rate=6000, mix=PRODUCTION, paced=True),
    Case("production-small", False, nodes=12, rate=6000, mix=PRODUCTION, paced=True,
         options=["--small"]),
    Case("medium", False, nodes=3, rate=20_000, mix=PRODUCTION),
    Case("peak", False, nodes=3, in_flight=4096, mix=APPENDS, body=(200, 200)),
    Case("small-failure", False, nodes=8, partitions=8000, rate=500, lost=("rack:1",)),
    Case("rack-and-leader", False, nodes=8, rate=4000, mix=PRODUCTION,
         lost=("rack:1", "manager:leader")),
]

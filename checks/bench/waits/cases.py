"""The fleets, and what is done to them. Each case is one round of load at a share of the fleet's peak."""
import dataclasses
import signal
import threading
import time

import stops
from stops import sleep_until
from systems import ZONES, Load

FAULT_AT_S = 4
GRACE_S = 2  # how long a lasting fault may go on before its p99 counts
ROLL_S_PER_NODE = 12
SMALL = dict(body_bytes=[20, 200], mix="{ append = 50, mark_read = 20, delete = 5, list = 10, unread = 15 }")
LARGER = dict(body_bytes=[30, 330], mix="{ append = 48, mark_read = 22, delete = 3, list = 15, unread = 12 }")
PAUSES = stops.Shape(every_s=0.5, shortest_ms=50, longest_ms=200)


@dataclasses.dataclass(frozen=True)
class Fleet:
    nodes: int
    cores: int
    zones: int
    partitions_per_node: int
    users_per_node: int
    in_flight_per_node: int
    zipf: float
    keep: int
    preload: int
    calls: dict

    # With one rack for each zone, losing a rack would be losing a zone.
    racks = property(lambda self: min(self.nodes, 2 * ZONES) if self.zones > 1 else self.nodes)
    partitions = property(lambda self: self.nodes * self.partitions_per_node)
    in_flight = property(lambda self: self.nodes * self.in_flight_per_node)

    def workload(self):
        clients = max(2, self.nodes * self.cores // (3 if self.cores > 1 else 4), 2 * self.cores)
        return dict(users=self.nodes * self.users_per_node, zipf=self.zipf, clients=clients,
                    keep=self.keep, preload=self.preload, **self.calls)


FLEETS = {
    "small": Fleet(9, 1, ZONES, 75, 20_000, 700, 0.7, 7, 0, SMALL),
    "dense": Fleet(9, 2, 1, 2400, 111_000, 700, 0.8, 8, 1, LARGER),
    "three": Fleet(3, 2, 1, 2400, 133_000, 700, 0.8, 20, 1, LARGER),
}


class Round:
    """A case's round. Its times are seconds since measuring began."""

    def __init__(self, system, options, peak, share):
        self.system, self.options, self.fleet = system, options, system.fleet
        self.peak, self.rate = peak, options.rate or (options.share or share) * peak
        self.stops, self.zero, self.seconds, self.player = [], None, None, None
        self.by_second, self.progress = [], []

    def begin(self, seconds, noise=(), **beside):
        """`noise` has "bursts", "slow" or both."""
        shape, seed, nodes = self.options.noise, self.options.seed, self.fleet.nodes
        if "bursts" in noise:
            self.stops += stops.bursts(shape, seed, range(nodes), 0, seconds)
        if "slow" in noise:
            self.stops += stops.slowness(shape, seed, nodes, seconds)
        self.seconds, self.zero = seconds, self.system.begin_round(self.rate, seconds, **beside)
        self.player = threading.Thread(target=self.system.play, args=(self.stops, self.zero), daemon=True)
        self.player.start()
        return self

    def at(self, second):
        sleep_until(self.zero + second)

    def now(self):
        return time.monotonic() - self.zero

    def end(self):
        self.player.join()
        figures, self.by_second, self.progress = self.system.end_round()
        if self.stops:
            figures.update(floor_p99=stops.floor_p99_ms(self.stops, self.seconds, self.fleet.nodes))
        return figures

    def nodes_of(self, scope):
        """The seed chooses the node, and so its rack and zone."""
        size = dict(node=self.fleet.nodes, rack=self.fleet.racks, zone=ZONES)[scope]
        return [node for node in range(self.fleet.nodes) if node % size == self.options.seed % size]

    def victims(self, scope):
        managers = [name for name, zone in self.system.zones.items()
                    if scope == "zone" and name.startswith("manager") and zone == self.options.seed % ZONES]
        return [f"node:{node}" for node in self.nodes_of(scope)] + managers


def steady(*noise):
    return lambda round: round.begin(round.options.seconds // (1 if noise else 2), noise).end()


def start_again(system, _):
    system.manage("up", "--timeout", 0)


def power_on(system, names):
    system.restore_power(names)
    start_again(system, names)


# How each fault begins and ends.
OUTAGES = {
    "kill": (lambda system, names: system.end(names), start_again),
    "restart": (lambda system, names: system.end(names, signal.SIGTERM), start_again),
    "pause": (lambda system, names: [system.hold(name, 1) for name in names],
              lambda system, names: [system.hold(name, -1) for name in names]),
    "power-loss": (lambda system, names: system.lose_power(names), power_on),
    "stalled-disk": (lambda system, names: system.afflict(names, disk_stalled=True),
                     lambda system, names: system.afflict(names)),
}


def outage(kind, scope="node", noise=(), down=None, with_leader=False, restart_first=False):
    def run(round):
        system, (strike, undo) = round.system, OUTAGES[kind]
        away = round.options.down if down is None else down
        at = FAULT_AT_S + (20 if restart_first else 0)
        round.begin(at + away + round.options.seconds * (4 if noise else 2) // 3, noise)
        if restart_first:
            round.at(0)
            system.manage("restart", f"node:{(round.options.seed + 1) % round.fleet.nodes}")
        names = round.victims(scope) + ([system.leader()] if with_leader else [])
        round.at(at)
        at = round.now()
        if round.options.trace:
            round.options.trace(system, names)
        strike(system, names)
        round.at(at + away)
        back = round.now()
        undo(system, names)
        figures = round.end()
        split = max(int(back), int(at) + 1)
        figures.update(at_loss=max(round.by_second[int(at) - 1 : split], default=0),
                       at_return=max(round.by_second[split:], default=0))
        if whole := [second - back for second, _, short in round.progress if second > back + 1 and not short]:
            figures.update(whole_after_s=whole[0])
        return figures

    return run


def lasting(kind, scope):
    def run(round):
        options, seconds = round.options, round.options.seconds // 2
        if kind == "pauses":
            round.stops += stops.bursts(PAUSES, options.seed, round.nodes_of(scope), -GRACE_S, seconds, together=True)
            round.begin(seconds)
        else:
            conditions = dict(loss=options.loss) if kind == "loss" else dict(sync_nanos=options.sync_ms * 1_000_000)
            round.begin(seconds).at(-GRACE_S)
            round.system.afflict(round.victims(scope), **conditions)
            round.at(seconds)
            round.system.afflict(round.victims(scope))
        figures = round.end()
        figures.update(longest=max([figures["longest"], *(wait for second, wait, _ in round.progress if second > -GRACE_S)]))
        return figures

    return run


def roll(round):
    round.begin(ROLL_S_PER_NODE * round.fleet.nodes * round.options.seconds // 35).at(1)
    restarted = 0
    for node in range(round.fleet.nodes):
        if round.now() < round.seconds:
            round.system.manage("restart", f"node:{node}")
            restarted += round.now() < round.seconds
    return dict(round.end(), restarted=restarted)


def skewed(**calls):
    """Beside an even load, a few keys each take a share of what one node can do for such a key."""

    def run(round):
        system, options = round.system, round.options
        workload = dict(round.fleet.workload(), zipf=0, clients=1, preload=0, **calls)
        keys = options.hot_keys or max(2, round.fleet.nodes // 2)
        rate = keys * options.hot_share * system.peak(dict(workload, users=1), 32, 10)
        round.rate *= max(0.1, 1 - keys * options.hot_share / round.fleet.nodes * round.peak / round.rate)
        return round.begin(options.seconds, beside=[(Load(system, dict(workload, users=keys)), rate)]).end()

    return run


@dataclasses.dataclass(frozen=True)
class Case:
    run: object
    fleet: str = "small"
    share: float = 0.57
    imitated: bool = False  # whether it needs processes that obey fault files
    for_peers: bool = False
    baseline: str = None  # the case with whose p99 it is compared


NOISE = ("bursts", "slow")
CASES = {
    "quiet": Case(steady(), for_peers=True),
    "noise": Case(steady(*NOISE), for_peers=True),
    "bursts": Case(steady("bursts"), for_peers=True),
    "slow": Case(steady("slow"), for_peers=True),
    "zone": Case(outage("kill", "zone", down=10), share=0.9),
    "zone+noise": Case(outage("kill", "zone", NOISE, down=10)),
    "freeze+noise": Case(outage("pause", "zone", NOISE, down=10)),
    "restart+noise": Case(outage("restart", "node", NOISE, down=0)),
    **{f"{kind}-{scope}": Case(lasting(kind, scope), imitated=kind != "pauses", for_peers=(kind, scope) == ("pauses", "node"),
                               baseline="quiet")
       for kind in ("syncs", "loss", "pauses") for scope in ("node", "rack", "zone")},
    "roll": Case(roll, share=0.55),
    "even": Case(steady(), share=0.5),
    "hot": Case(skewed(), share=0.5, baseline="even"),
    "costly": Case(skewed(body_bytes=[8000, 16000]), share=0.5, baseline="even"),
    **{f"{fleet}-{name}": Case(run, fleet, share, imitated="power" in name or "disk" in name)
       for fleet, share in (("dense", 0.7), ("three", 0.6))
       for name, run in {**{kind: outage(kind) for kind in OUTAGES},
                         "power-loss+leader": outage("power-loss", with_leader=True),
                         "restart+power-loss": outage("power-loss", restart_first=True)}.items()},
}

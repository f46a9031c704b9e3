# Slow is not stopped

## The problem

A node gave up its roles when a change had waited 1.5 s for its sync. A change waits for one sync or two, so with every sync at 0.8 s
all nodes gave up, and came back, by turns. In the emulator (12 nodes, 240 partitions, 600 requests/s, 35 s of slow syncs) a write waited 34.5 s,
amid 20,538 reconfigurations and 453 full copies. Nothing had failed, and no disk was better than another.

## The rule

Giving up a disk helps only if others do better, so that is now the test. Each node times one change at a time, to within a tick, and its heartbeats carry the figure.
A node that hears of a stall makes its own disk sync, since an idle disk's last figure proves nothing. A disk counts as stopped after 0.5 s if most peers have just done three times better,
after 1.5 s if any has or there is none, and after 30 s regardless.

The old rule also gave a disk that had stalled before the whole 1.5 s. That went, since it let one hiccup put the next minute's hang over a second. The price is that a lone stall of 0.5 to 0.75 s now costs a failover.

## Each step

Longest write wait in seconds, and reconfigurations. Seed 1.

| | Every sync 0.8 s | 2 s | 5 s |
|---|---|---|---|
| Before | 34.5 (20,538) | | |
| The comparison with peers | 1.9 (0) | 21.0 (154) | 29.9 (480) |
| Also a primary's patience follows its own disk, and fades | | 4.9 (0) | 13.4 (0) |

The last step was two things, which we did not time apart. A partition refused new writes once its oldest had waited 2 s, which starved them. And when the disks recovered, the first
primaries to finish a sync dropped the backups that had not. One slow disk among quick ones, at 0.3 to 2 s a sync, costs 0.55 s.

## What exploration found afterwards

- **The only second machine flapped.** After being given up, a disk got 1.5 s, and two syncs of 0.8 s are more. A disk that has been slow and goes on now gets three times its last wait.
  It is not admitted meanwhile where two members remain, because a link to a much slower disk does not count as steady.
- **The balancer handed a partition over** while all disks, the managers' too, were slow: 13 to 16 s. It now leaves alone nodes whose syncs take 0.2 s.
- **Four failures were the test's.** A rare branch refuses requests as if from a crowd, and did so for a whole run on an idle node. That holds a client to 16 calls a round trip. It now does so one second in 16.
- **A stall of 19 s on all disks left patience at 19 s.** What remains after a quick sync is now capped at 3 s.

## Left open

A disk that hangs *while* all others take 0.8 s is told apart only after about 5 s, and the failover that followed was ten or more syncs in a row. Such runs waited 15 to 18 s. It has [fewer now](serial-syncs.md).
Lowering the factor from 4 to 3 did not save the first that we tried, and it cannot go below 2.5, which equal disks reach by chance.

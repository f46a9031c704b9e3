# Busy is not broken

## The problem

With no fault, `scenarios/many-users.toml` made 20,700 to 25,500 reconfigurations in every run of 31de97cf, and once 3,198 full copies. The [first design](shedding-load.md) acted on 0.4 s of evidence.
Under a saturating load some node is always the slowest for that long, so each was set aside in turn.

## What a healthy node looks like

We turned shedding off and logged each node twice a second. Three drills shared a machine of 32 cores and its disk: one quiet, one with a spinning process on each core, and one with a wipe. One run each.

| The worst seen | Quiet | Beside spinning processes |
|---|---|---|
| A node is 95% busy. Points by which it exceeds its busiest peer, over 1 s; 3 s; 10 s | 51; 46; 41 | 90; 32; 16 |
| Half-seconds, of about 220, in which a node's queue was full | 21 to 33 | 4 to 6 |
| Longest gap between two ticks | 363 ms | 903 ms |
| Two ticks in a row were late by | 86 ms | 269 ms |
| Moving average of the syncs | 259 ms | 156 ms |

In the quiet run **one node's worker was flat out for 16 s while its equal peers were half idle**, just after the preload gave way to the mix. We suspect compilation or a starved compaction, and did not show which.
So for that long, no measure of busyness tells a healthy machine from one that is twice as slow.

## The rule

[A later rule](slow-machines.md) has replaced these two measures.

A node loses work only for doing much worse than most of its peers, and the greater the harm, the sooner.

**Primaries** go by a sum. A node's demand is its busy share, divided by the share of time in which its queues had room. Each second at over 90% adds its ratio to the peers' median, less 1.1, and any other second takes 1.1 away.
Relief begins at 25. By the figures above, the 16 s add about 11. Even counts refill a node only to 70%, or to the fleet's mean, so nothing swings back.

**Replicas** go for slow syncs, as the loop sees them. A sync passes the loop and the disk but no worker's queue, so load hardly lengthens it. The node compares itself with its peers' heartbeats, which are 50 ms old, where reports were 1 s old.
That made the first to report a shared overload a non-issue, and removed the five levels, the quicker reports and the four tests of whether the whole fleet is swamped.

Emulated, six nodes at half load, one made slower (`SaturationTest`). Longest wait in ms:

| | 2.5 times | 3 times | 6 times | 15 times |
|---|---|---|---|---|
| First design, one seed | 628 | about 2,000 | 1,468 | |
| 3 s of slow syncs, in which a late loop's time counts several times over | 578 to 662 | 1,101 to 1,302 | 2,615 to 3,483 | 1,941 to 2,051 |
| That, reported in the same turn and not by a timer | | | up to 3,063 in ten seeds | |
| **3 s; or 0.5 s if every turn is late and a machine is spare** | 517 to 670 | 533 to 612 | 1,249 to 1,751 in ten seeds | 1,567 to 2,051 |

We first wanted the 3 s alone, since a crawl of one second looks the same in a healthy node. But that doubled the wait for a real fault. The 0.5 s apply only where another machine could take the node's place.

**The cost.** The machine that is 2.5 times as slow keeps its primaries for about 30 s and not 1, and its calls take 100 to 200 ms meanwhile. A worker that is far too slow behind a quick loop keeps them for 10 s (`SlowWorkerTest`).
That was 16 to 18 s until a queue of half a second counted as full, and peers as at least 25% busy and not 35%.

On real processes, a node whose appends each took 15 ms was relieved after 13 s, in one run of the audit's `overloaded_node`. That episode had been slowing nothing, since it put its marker on a class path of which nodes keep a copy.

The old test of shedding failed with any change of timing. It allowed 50 ms, while even counts refilled the slow node to 85%, where such waits are a matter of chance. Now it gets nothing back, and waits are 23 to 32 ms.

## What else passed for a fault

| Found | Change | Alone it gave |
|---|---|---|
| Emulated, three nodes with 21,600 partitions: one turn took 3.1 s, and P4 was broken. | A node takes pushed configurations in slices, one to a turn. Only probes overtake them. | Longest turn 182 ms with slices of 256. They are now 128. |
| In that run the returning node was set aside twice, for syncs of 128 ms that its own catch-up caused. | No such verdict within 2 s of new configurations, for up to 30 s. | No needless verdict, with the smaller slices. |
| A returning node was asked to follow thousands of partitions at once, and fell silent. | Each peer has at most 64 such requests open, unless a write waits for them. | `ManyRolesTest` passes. |
| Ticks were 46% of a sender's loop during a catch-up of 7,200 partitions, in a profile of 148 samples. | A tick visits 256 waiting primaries, and 256 that are taking over. | Not measured alone. |
| Each grant of a catch-up, and each start of a copy, scanned all that waited. | Two queues for each. | Not measured alone. |
| Every copy over 200 KB was ingested on the worker, with several syncs. | Copies of up to 3 MB go in as batches, and files are ingested beside the worker. RocksDB still holds writes while it records them. | Not measured alone. |
| A full queue cut the store's allowed stall from 3 s to 0.5 s. | Only a store that refuses writes gets the short limit. | A store that hangs while the log syncs is given up after 3 s, as it was at light load. |
| Beside spinning processes, compactions at the lowest priority starved: 35 files in level 0 after a preload of about a minute, where 64 stop all writes. | They run at normal priority, within the throttle as before. | Not measured alone. |
| With two programs syncing on the same disk, three nodes were said to have stopped disks. The logs did not say whether by log or store. | The node now logs the cause. | We tried more patience with a disk that had lately stalled. That delayed real verdicts, failed `EarlyVerdictTest` and `HungDiskTest`, and was dropped. |
| Small copies spent their time in a busy sender's queues: 40 a second, on a busy machine. | Up to eight small copies share a place. | About 95 a second, which is the pace's floor. |

## Measured

These are single runs of b357f3a3 on `many-users.toml`, three at a time on one machine of 32 cores. They shared its disk, so none was truly quiet. Only the last had its answers checked, and it passed.

| Command in `checks/bench` | Writes/s | Outcome |
|---|---|---|
| `busy quiet` | 46,194 | No verdict for load. **One of a stopped disk**, as the preload ended: the log had waited 784 ms. |
| `busy hogs`, twice | 17,079; 31,431 | No verdict, and no member lost. |
| `busy wipe`, partly beside the hogs' writes | 22,427 | Whole after about 135 s, with no verdict on another node. |
| `busy-kill` at twice 70,000 requests/s | | The light client waited **1,522 ms**, against an aim of 1 s, and about 450 ms just before. Its preload also met a verdict of a stopped disk. |

Those two verdicts came within 2 s of each other, in two clusters, and one's managers changed their leader just after. So the shared disk had stalled, probably under the three preloads.

An earlier try, with compactions still at low priority and on a starved host, timed out. It had three verdicts of a stopped disk and two of silence. Not run: `fleet-failover`, and the steady p99 with compactions at normal priority.

## Left as it was

A primary asks to drop a backup only after 2.8 s without any ack. Acks follow syncs, so load did not cause that in any run. The rules for congested links, for patience with a noisy network, and for hot partitions did not fire either.
The managers' balancing scans a node's partitions for each handover, which was 2% of the emulated run's profile.

## Limits

- A disk that load stalls for over 0.5 s, while the peers' disks go on, still costs its node's roles. Nothing tells that from a hung disk in time.
- Turns are still not bounded by time, and the first configurations after a start or a rebuild are taken in one turn.
- A node that is too slow ever to catch up stays a learner, and is not replaced.
- A process that stands still for longer than the suspicion time loses its roles, whatever the cause.

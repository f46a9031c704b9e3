# Regrouping streams

Parts E and F of [the design](streams.md#moving-partitions), behind the managers' setting `regroup`. It is 0, which is off. With 16, streams divide and merge by themselves, and a released cluster gathers its partitions.
Turn it on by default together with streams. It cannot be undone: no stream becomes a lone partition again, and nodes with the memory store are refused from then on.

## The problem

Streams began as fixed ranges. So 48 streams could not be spread evenly over 24 nodes, a hot or damaged partition held up its whole stream, and a released cluster had no way to streams at all.

## The parts

| Where | What |
|---|---|
| `Shares` | Which streams should divide or merge, from the loads that primaries report |
| `Regroupings` | Asks a primary for the ends, and makes the one decision |
| `ClusterState` | The map of partitions to streams. A new stream ends whatever had any of its partitions. |
| `Claims` | Who owns each partition after a rebuild |
| `Ownership`, `EndedLogs` | A node's fence by partition, the ending and beginning of logs, and when a parent's log may go |
| `RegroupedStates`, `AncestorReplay` | A child takes over its parents' states, and replays their logs after a crash |
| `check.Regroupings` | The rule *one owner*. The other checkers follow a log through its regroupings. |

## Where it differs from the design

| Design | Built | Why |
|---|---|---|
| A child's log starts at 0 | It starts at a *base*: index 1, in the latest of its parents' terms | An empty log then still means "has nothing". So a new disk cannot pass for a member, and `recover` from nothing needs no new stream. |
| The regrouping stays in the configuration until the floor rises | It stays for good | Former members, images and readers all come later than that. It costs a few bytes for each parent, and `StreamCodec` writes every third partition as one run. |
| One proposal has all the ends | One for each parent, and the decision waits for all | An end is then a release to oneself, and all that refuses or repeats a proposal stays as it was. |
| The managers first hand all parents to one primary | Only streams of one primary merge | A primary leads many with the same members anyway. Gathering takes no handover. |
| Children inherit `forcedAt` | Only parents with an equal one merge | Readers would take all of the child's partitions for recovered. |
| After a rebuild, the leftover partitions share a new stream | Each waits alone, or in its stream of the first layout | No disk knows which of them were together, and `recover` can then take each from the node that has most. The model has this too. |
| A log whose end is unknown is cut at its commit point | It is kept, and only what is committed is applied | `recover` may want the rest. |

The model keeps the first five as designed. It has no indexes apart from a stream's own, and its decision is one step.

## The rule of shares

A stream's share is the largest of its parts of the partitions, the requests and the bytes, where 1 is what each of `regroup` streams a loop would have.
The design left out the partitions, but then an idle cluster has no shares at all. For the same reason, a loop counts as having at least 1,000 requests a second and 256 MB.

- Above 2, it is cut into that many even ranges, up to 16. The managers know no single partition's load, so a hot one is alone after a few divisions.
- Those under 0.6 with one primary and the same members merge, up to 64 at once, into streams of about 1. One small stream may be left over.
- A partition that no member can go on with is divided out at once.

## Evening out

Placement first counted streams, and so had to pause while any was regrouped and for 6 s more. The emulated growth had too little load to show what that costs.
At 30,000 calls/s on real processes, each step's hot keys are divided out one halving after another, and the pauses joined. The fullest of 24 nodes still held 2.3 times the mean, 32 s after the last had joined.

| Option | Verdict |
|---|---|
| Pause only for regroupings that the fleet's size causes | A hot key's fragments still count as whole streams, and their nodes give data away for them. |
| Weigh a stream by its share | Shares change with the load, so data would follow every change. Primaries follow it already, with no copy. |
| **Weigh a stream by its partitions** | Chosen. No regrouping changes what a node holds, so nothing pauses. Keys are hashed, so partitions stand for bytes, and the balance by space corrects the rest. |

The first layout's streams all weigh the same, though they differ by a partition. Otherwise a cluster with two or three in each would begin by moving them.
Primaries are still evened out by their count, and that still pauses.

## Measurements

The emulator's figures are from its built-in prices. The real processes shared four cores with their load, on tmpfs, and each ran once. Every answer was checked.

| Run | Longest wait of a write | Also |
|---|---|---|
| `scenarios/scale/growth.toml`: 60,000 partitions, 4,000 calls/s, 3 nodes become 9 and 24 | 23 ms | The fullest node holds 1.07 and leads 1.06 times the mean, about 25 s after the last joined |
| `scenarios/scale/gathering.toml`: 15,000 partitions, 2,000 calls/s, a kill and a power loss meanwhile | 328 ms | No copy, and 50 streams after 55 s. With `regroup=0` the same faults cost 726 ms, and repairs stood still for 15 s. |
| `checks/audit/regroup --from` release 0.6: 3 nodes, 7,200 partitions, 1,000 calls/s | 275 ms while rolling, 226 ms while gathering | 51 streams after 26 s |
| That with `--faults`: two nodes are killed in turn | 331 ms while rolling, 379 ms while gathering | 54 streams after 51 s |
| `checks/audit/roll --from` release 0.6: 4 nodes, 3,000 partitions, 300 calls/s, a crash and a way back | 178 ms | 65 streams, and no copy |

The two runs of `checks/audit/regroup` above are from before placement weighed streams. A later one with `--faults` shared starved cores: every answer was right, and writes waited up to 3.3 s, but 0.8 s before anything had been done. It has yet to be timed again on a quiet machine.

`STEP_SECONDS=35 checks/bench/growth` has 60,000 partitions and 30,000 calls/s on a quiet machine of 32 cores, with the data on tmpfs. Each build ran once, and others changed the balance by waits between them. The fullest node is compared with the mean 32 s after the nodes were started.

| Build | Longest wait, 3 to 9; 9 to 24 | Partitions held, of 9; of 24 | Requests led, of 9; of 24 |
|---|---|---|---|
| Counting streams, and comparing sets by partition | 779; 446 ms | 1.34; 2.32 | 1.17; 2.65 |
| Weighing them, and comparing by runs | 141; 124 ms | 1.04; 1.07 | 1.26; 1.13 |

## The audit

`checks/audit/run --shape 5 5 600 --set streams=20 --set regroup=16 --rate 300 --full 10 --post --seed 2 --minutes 25` ran 39 episodes and 444,000 calls on four starved cores. It was **not clean**.

- In `old_damage`, one member has syncs of 50 ms and the other two lose their disks. The slow one had been left out, so a delivery that watchers had seen was lost. `recover` warned of that, and the readers were told.
- In `lasting_misled_leader`, two streams waited 17.5 s, until the cut ended. Backups had been left out all the while, so probably both of their members were beyond it.

Both were then reproduced and traced.

- **The loss is inherent in two copies.** Two of three episodes lost writes, and the five that could be dated were acknowledged within the slow disk's last sync of 50 ms. Stories show that `recover` keeps all that a left-out backup has synced. [The promises](../docs/promises.md#when-a-member-is-left-out) now say so, and two marked tests show it.
  **The episode was changed:** with streams it stops the managers for those 0.3 s, so that the slow node stays a member. The audit therefore no longer meets that case on purpose.
- **The wait was [a bug](bugs/small-side-left-a-backup-out.md),** and not a needless leaving out. `lasting_misled_leader_by_steps` had it too.

| Later runs, on starved cores | Episodes | Calls | Longest wait | Result |
|---|---|---|---|---|
| The same command, with that bug fixed | 41 | 469,000 | 7.0 s | Clean |
| The episodes that 25 minutes had not reached, with a new check of erasures | 35 | 366,000 | 12.8 s, with syncs of 0.8 s | **Five writes [came back after an erasure](bugs/erasure-dated-by-a-slow-primary.md).** Nothing else. |
| The same command, with that fixed too | 42 | 465,000 | 9.2 s | Clean |

The other 34 episodes were not run again after the last fix, and no run was on the very last build. The gate of 100,000 clean seeds is not met either, so streams stay off by default.

## What failed

- **Regrouping as fast as the ends came.** Ending or beginning a log costs each member's loop about 0.3 ms, so thousands in a row kept writes waiting. A primary now pauses 3 ms for each parent and child.
- **Asking each partition whether two sets overlap.** A division did that for every stream of the node, several times for each child. With 60,000 partitions it was 36% of the loop's samples in those seconds, and writes waited 779 ms on a quiet machine. Sets are now compared by their runs, and the pause also grows by 30 µs for each partition.
- **Evening out primaries meanwhile.** The handovers were undone by the next merge, and kept streams from merging. The price is that a node which returns during a gathering leads little until it is over.
- **Regroupings in quick succession,** as exploration forces them, can starve an archive, and keep a consumer group from setting a bad event aside. The rule of shares waits 2 s for a new stream's load.

Exploration found [several bugs at a node's start](bugs/regrouped-states-at-a-start.md), [a parent's log that went too soon](bugs/parents-log-went-before-the-list.md) and [a removed node that returned](bugs/removed-node-returns-with-a-parent.md).
None was in the model's rules. It takes the log and the store's list as one disk, and removes no nodes. Three came late, so search longer before turning the setting on.

## What is left

1. A stream that lacks a member is not divided. So a partition that is damaged on the *last* member keeps the others of its stream on one copy, though they are served. The model regroups only whole streams, and a copy without that partition would need a stored mark that it is lost and not empty.
2. If a shared run loses its root, and parity cannot restore it, all partitions of its shard are damaged on that node.
3. Four of the model's rules have no planted bug: `END_IN_OWN_TERM`, `STORE_ALL_CHILDREN`, `NOTHING_BESIDE_BASE` and `RECOVER_KEEPS_PARTITIONS`.
4. Real growth has been timed only with little data, and on one machine.
5. Exploration draws no regrouping beside an overload, whose seeds expect no reconfiguration. When it did, two of them took 4 and 16 s to settle.

# Getting to 100,000 clean seeds

**Problem.** On `7a074f6`, 5 of 100,011 seeds failed, and about 500 more ended early under a wide excuse. We narrowed the
excuse, asked for service from heirs too, and explored each new build on seeds never run before. Only finished batches are counted.

| Build | Seeds | Failed | What failed |
|---|---|---|---|
| `d427b3a` and one before it | 70,000 | 8 | The checks: P4 counted from before latent damage was found, and injected yields never ended |
| With the rule for heirs | 50,000 | 19 | Mostly [heirs that could not inherit](bugs/heirs-that-could-not-inherit.md) |
| The next two | 90,000 | 19 | 12 undecided [histories](history-check.md), 6 more cases of heirs, and P3 judged after an excused loss |
| `c1785b7` and the next two | 135,000 | 4 | Two [losses that a learner could have prevented](bugs/witnesses-never-asked.md), one undecided, and one excuse that missed entries applied during the grace |
| `0281dd5` to `b47dbfb` | 400,000 | 5 | Two cases of heirs, [a lost fetch](bugs/fetch-lost-in-a-reconnection.md), a preventable loss, and [one that is not](bugs/undetectable-losses.md). An unfinished batch found one more case of heirs. |
| The last but one | 50,000 | 0 | |
| `31f5165` | 100,000 | 0 | 31 ended early |
| `e2e9904` | 100,000 | 0 | 46 ended early. This build fixes [a fault that only the outside check found](bugs/old-damage-counted-again.md). |

The rate did not fall evenly: the last real loss was found only two builds before `31f5165`. So a clean
100,000 bounds the rate at about 3 in 100,000, and no more. One of the failures was caused by an earlier fix.

A saved seed stops meeting its bug as soon as timings move. Several late fixes were therefore also applied to the very build that had
failed, and the seed run there. Step-by-step stories guard better than the saved seeds do.

## With recoveries, early verdicts and direct writes

Exploration then began to [run `recover`](bugs/recover-unexplored.md). We followed each new build from `269569c` to `783a557`, with 118,000 seeds as they are drawn, and 62,000
from a build in which every seed has a recovery. Seven failed.

| Seed | At fault | What happened |
|---|---|---|
| 31101150, 31104634 | The system: **lost writes** | A deleted state came back over an empty start. Both had the recovery forced. |
| 31409085 | The system | [Other partitions' copies](bugs/heirs-appointed-without-end.md) earned a failed heir new tries. |
| 31402369 | Both | With every disk at 0.9 s a sync, nodes flapped, which is not fixed. The check of heirs took that for a retry with no cause. |
| 31113759, 31203420 | The check of recoveries | It missed a fork at a source's uncommitted entries. The second came from our fix of the first. |
| 31311527 | The check of P4 | It asked for service from an heir whose two logs had a gap between them. |

On `ec87bf4`, seeds 41,000,000 to 41,099,999 then all passed, but one of the 100,000 from 42,000,000 [lost a write](bugs/strayed-log-preferred.md).
On `4a2cd0b`, one of the 100,000 from 45,000,000 failed, and [was left open at the time](judging-recovery.md#the-failures-of-6bfe78a).

Seed 22216394, on `1dbc112`, was an error in the check of P4 too. A read met a damaged block at 4.2 s, and a compaction met it at 21.56 s and cost the node all its other copies.
Only the first restarted the clock. The partition was back after 0.16 s, and was blamed during a later handover. Giving a partition that had just committed another 0.5 s
would also have passed it. We dropped that, as it loosens the check for every fault.

All 23 [planted bugs](../docs/planted-bugs.md) are still found, but two take much longer than on `31f5165`: `trust-rolled-back-disk` 3,032 seeds against 176, and `trust-damaged-log`
1,189 against 136. Each is a single draw. The wait before going on alone may hide them, as it hid one of the guards below; we did not look.

Exploration's clients never time out, so it [missed a fault of those that do](bugs/short-time-outs.md). We ran 1,500 seeds once with time-outs of 30 ms to 2.5 s, and no answer was wrong.
They are not drawn: the check of P4 would need a rule for calls that give up.

## Which test guards which bug

Of 13 saved seeds that we [tried](changed-tests.md#many-regression-seeds-no-longer-reach-their-bugs), 8 no longer reached their bugs. These fixed bugs
have a story or a unit test. `checks/planted/guards` takes each fix out again; each test below then fails, and passes with it.

| Bug | Guard | In `checks/planted/undone/` |
|---|---|---|
| [sick-primary-drops-its-backup](bugs/sick-primary-drops-its-backup.md) | `DropTest`; the drop itself is now only advice | `old-image-keeps-its-vote` |
| [commit-below-the-base](bugs/commit-below-the-base.md) | `ReplicaTest`, which sets up the log as a copy would | `commit-below-the-base` |
| [hung-disk-during-a-fetch](bugs/hung-disk-during-a-fetch.md) | `HungDiskTest` | `fetch-unprobed` |
| [hung-disk-during-replay](bugs/hung-disk-during-replay.md) | `HungDiskTest` | `replay-unprobed` |
| [hung-disk-under-an-idle-loop](bugs/hung-disk-under-an-idle-loop.md) | `HungDiskTest` | `idle-disk-unprobed` |
| [fetch-lost-in-a-reconnection](bugs/fetch-lost-in-a-reconnection.md) | `TakeoverTest` | `fetch-outlives-connection` |
| [heirs-that-could-not-inherit](bugs/heirs-that-could-not-inherit.md) | `RepairTest`, for its first row | `former-reset-too-early` |
| [witnesses-never-asked](bugs/witnesses-never-asked.md) | `OldDamageTest`, for the third case | `bad-first-batch-unseen` |
| [recover-unexplored](bugs/recover-unexplored.md) | `RecoverTest`, for its first four rows | `another-copy-accepted`, `given-up-log-preferred`, `given-up-state-returns`, `deleted-state-returns` |
| [old-damage-counted-again](bugs/old-damage-counted-again.md) | `OldDamageTest` | `known-damage-forgotten`, `end-not-marked`, `spare-taken-for-a-tail` |
| [damaged-tail-taken-for-torn](bugs/damaged-tail-taken-for-torn.md) | `RecoveryTest` | `bad-tail-beside-damage`, `flipped-bit-not-mended` |
| [rolling-power-loss](bugs/rolling-power-loss.md) | `StandInTest` | `commit-beside-fresh-stand-in` |
| [heir-trusts-damaged-stand-in](bugs/heir-trusts-damaged-stand-in.md) | `ReplicaTest` | `damaged-stand-in-trusted` |
| [committed-tail-truncated](bugs/committed-tail-truncated.md) | `OldDiskTest` | `commit-point-forgotten` |
| [unequal-id-windows](bugs/unequal-id-windows.md) | `UnequalSettingsTest` | `own-id-window` |
| [first-id-dated-by-one-clock](bugs/first-id-dated-by-one-clock.md) | `WrongClockTest` | `first-id-by-one-clock` |
| [horizon-in-the-future](bugs/horizon-in-the-future.md) | `OutdatedKnowledgeTest` | `horizon-locks-out` |
| [late-operator-command](bugs/late-operator-command.md) | `OperationsTest` | `late-command-obeyed` |
| [log-trusts-a-lost-checkpoint](bugs/log-trusts-a-lost-checkpoint.md) | `NodeStatesTest` | `lost-checkpoint-trusted` |
| [torn-head-of-a-pack](bugs/torn-head-of-a-pack.md) | `ManyCheckpointsTest`, which now compares the bytes of the head | `slots-move-up` |
| [lost-store-manifest](bugs/lost-store-manifest.md) | `DamageTest` | `lost-manifest-unseen` |
| [empty-cluster-file](bugs/empty-cluster-file.md) | `DurableFilesTest` | `draft-not-synced` |
| [client-overflows-its-stack](bugs/client-overflows-its-stack.md) | `SilentFleetTest` | `seek-reenters` |
| [unread-answers-exhaust-memory](bugs/unread-answers-exhaust-memory.md) | `NetworkTest` in `runtime` | `unsent-answers-unbounded` |

To see whether the stories depended on luck, before recovery by evidence, we ran each of those in `DropTest`, `RepairTest`, `TakeoverTest`, `HungDiskTest` and `OutdatedKnowledgeTest` on seeds 1 to 30.
All passed with their fixes. Without, nine of the eleven failed on all 30. `fetch-outlives-connection` failed on 25 and `fetch-unprobed` on 18, since another timer can come to
the rescue, so those two run on six and four seeds.

**Guards decay too.** On `4694f0f`, two stories passed with their fixes out. The new wait before going on alone saved `deaf-time-counts`, and `fetch-unprobed` counted an early
verdict from before its hang. Each was made to assert more, and failed again.
Under recovery by evidence three more did, and so did the 110 stories nearest to them. Three variants of the story for `damaged-stand-in-trusted` passed too, so a unit test took its place.
The other two undone fixes were removed, and came back with stricter stories. The guards now run in CI, and 17 of 18 saved seeds that we tried again passed with their fixes out and were deleted.

**Less than it seems.**

- `DurableFilesTest` shows that `DurableFiles` syncs, but not that every command writes through it.
- `ReplicaTest` shows what one replica does in a state, but not how a cluster gets there.

**Not guarded in this way.**

| Bug | What it has |
|---|---|
| `strayed-log-preferred`, `idle-stand-in-rolled-back`, `heirs-appointed-without-end`, `stand-in-on-the-same-machine`, `undetectable-losses`, and the rest of `witnesses-never-asked` and `heirs-that-could-not-inherit` | Their mechanisms are gone. The rules that replaced them have [planted bugs](../docs/planted-bugs.md) of their own. |
| `deposed-leader-raises-an-alarm`, `late-planned-stop`, `restart-buries-the-manager` | Saved seeds |
| `a-cut-that-spreads`, `client-retry-storm`, `one-accept-a-turn`, `raft-outdated-membership`, `removing-the-leading-manager`, `replacement-manager-never-ready` | Tests that we did not run again with the fix out |
| `halting-process-stays-silent`, `watchers-depose-the-leader` | Benchmarks |

## The seeds that were left open

These failed on 494154ac1, 4bbaec588 or e98604f06. We had guessed at their causes from whether they pass with a longer load. For the consumers' seed that guess was wrong, and hid a bug.

| Seed | Failure | Cause | Now |
|---|---|---|---|
| 202704031651 | A group has not got an event | A consumer [kept a key for good](bugs/handler-keeps-a-key-for-good.md) after a failover. | Fixed |
| 202703030623 | No commit for 15 s | `min_copies = 2`, and three copies of 30 MB cross a link that loses 4%. | [Faster](bugs/urgent-copies-idle-on-short-lossy-paths.md), but still at the limit |
| 202703031395 | A message has not arrived | All messages go to eight keys. One node holds the five busiest partitions, which apply some 5,300 entries each at 2 ms a call, and it is the only busy node from 40 s on. Nothing stands still: each of them applies about 100 a second to the end. | A known issue |
| 202706000124 | No commit for 15 s | `min_copies = 2`, and the only stand-in takes 200 ms for a sync. Its copy of 30 MB moves 1 MB/s, block by block. It passed while [a node's notes](bugs/syncs-queued-on-slow-disks.md) were off the same lane. | A known issue |
| 6000096 | An overload | It passes on e98604f06, where it draws the disk store. | Not traced |
| 181638148079, 181638149378 | A request waits over 15 s | They write 750 and 375 KB/s to links that [carry less](slow-hardware.md#lost-packets). | They still fail |

The marked test of an archive behind a lossy link searched 600 timings of a drawn scenario for one that stalls. A story has replaced it that overloads the archive's connection, and stalls in 9 timings of 10. We have not shown that the drawn scenario's rare stall has the same cause.

### Runs that exceed the budget of events

Seeds 202704010787, 202703022587, 202707000903 and 202707001245 need more than 2 million events. Each draws 250 requests a second, messages with timers and events, cold reads, and segments and checkpoints of 2 KB. We counted the events by the task that they run, and found no loop: the first two take 40,000 to 60,000 in every second of their load.

The fourth, without its faults and with 3 s of load, shows where they come from. Its 436 writes lead to about 9,000 calls, since the test's services answer messages with further messages and timers.

| | Events |
|---|---|
| As drawn | 737,000 |
| Without cold reads | 480,000 |
| With segments and checkpoints of 32 KB | 502,000 |

A sixth of the second seed's events are the log's review, which visits one partition in a turn where segments are tiny, on purpose. So these runs are large, and the system does no needless work that we could find. The budget and the draw are unchanged, and such a seed counts as failed.

## The last build

Each row has seeds that were never run before. None lost a write without an operator's consent, or gave a wrong answer.

| Build | Seeds | P4 on lossy links | P4 on slow disks | Budget of events | Needless moves | Others |
|---|---|---|---|---|---|---|
| e98604f06 | 2,000 | 1 | 1 | 2 | 0 | 0 |
| cde66983c | 2,000 | 1 | 0 | 0 | 0 | 0 |
| 2a41bd5e7 | 2,000 | 1 | 1 | 0 | 0 | 0 |
| 39fb0dd67 | 942 | 1 | 0 | 0 | 0 | 2 |
| 6b261f5c2 | 17,443 | 18 | 5 | 2 | 39 | 3 |

We had aimed at 30,000 on the last, and ran out of time. Its needless moves were [fixed afterwards](bugs/messages-made-a-node-shed.md), and no new seeds have run on that fix.

**The rate of P4 on slow hardware has not fallen.** It is 1.3 in 1,000, where earlier builds had 1.1 to 1.4, and e98604f06 had 0.9 in [a sample of 9,585](slow-hardware.md#what-fails-in-exploration). We sorted the last build's 23 by their lasting fault, and traced none of them.

| Other failures | What is known |
|---|---|
| 202708016216 | [Repeats for a dead partition](bugs/repeats-for-a-dead-partition-fill-a-link.md) fill a client's link. |
| 202708020466 | The group has not heard that events were taken back. Every node and manager had been wiped, and the rebuilt cluster ends at feature level 1, with a node and a manager down. It refuses the consumer, which gets no events either. We have not confirmed that the absent machines are why. |
| 202707006573, 202708021828 | An alarm says that a timer or message is put off, and no fault that the checkers know explains it. The first has an outbox of 2 KB beside stalled stores, so the alarm may be true. Neither is traced. |
| 202707006197 | A message has not arrived after an overload, like 202703031395. Not traced. |

Seed 202708017079 took over ten minutes. After a long outage the history check searches many keys in vain, before the servers' order explains each. With that order tried first, it passes in 20 s.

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
failed, and the seed run there. Step-by-step stories (`HeirTest`, `WitnessTest`) guard better than the saved seeds do.

## Which test guards which bug

Of 13 saved seeds that we [tried](changed-tests.md#many-regression-seeds-no-longer-reach-their-bugs), 8 no longer reached their bugs. The seeds stay, and every fixed bug that could
lose data, give a wrong answer or crash a process now also has a story or a unit test. `planted/guards` takes each fix out again; each test below then fails, and passes with it.

| Bug | Guard | In `planted/undone/` |
|---|---|---|
| [sick-primary-drops-its-backup](bugs/sick-primary-drops-its-backup.md) | `DropTest`, for each half of the fix | `sick-primary-drops`, `old-image-inherits` |
| [commit-below-the-base](bugs/commit-below-the-base.md) | `ReplicaTest`, which sets up the log as a copy would | `commit-below-the-base` |
| [late-report-of-damage](bugs/late-report-of-damage.md) | `RepairTest` | `admitted-ahead-of-report` |
| [hung-disk-during-a-fetch](bugs/hung-disk-during-a-fetch.md) | `HungDiskTest` | `fetch-unprobed` |
| [hung-disk-during-replay](bugs/hung-disk-during-replay.md) | `HungDiskTest` | `replay-unprobed` |
| [hung-disk-under-an-idle-loop](bugs/hung-disk-under-an-idle-loop.md) | `HungDiskTest` | `idle-disk-unprobed` |
| [fetch-lost-in-a-reconnection](bugs/fetch-lost-in-a-reconnection.md) | `TakeoverTest` | `fetch-outlives-connection` |
| [heirs-that-could-not-inherit](bugs/heirs-that-could-not-inherit.md) | `RepairTest` and `HeirTest`, for its first and fourth rows | `heirs-reset-too-early`, `stand-in-cannot-inherit` |
| [witnesses-never-asked](bugs/witnesses-never-asked.md) | `WitnessTest`; `TakeoverTest` and `OldDamageTest` for the third case | `witnesses-not-asked`, `deaf-time-counts`, `learners-not-consulted`, `shown-commit-forgotten`, `bad-first-batch-unseen` |
| [strayed-log-preferred](bugs/strayed-log-preferred.md) | `WitnessTest` | `strayed-log-preferred` |
| [recover-unexplored](bugs/recover-unexplored.md) | `RecoverTest`, for its first four rows | `another-copy-accepted`, `given-up-log-preferred`, `given-up-state-returns`, `deleted-state-returns` |
| [old-damage-counted-again](bugs/old-damage-counted-again.md) | `OldDamageTest` | `known-damage-forgotten`, `end-not-marked`, `spare-taken-for-a-tail` |
| [damaged-tail-taken-for-torn](bugs/damaged-tail-taken-for-torn.md) | `RecoveryTest` | `bad-tail-beside-damage`, `flipped-bit-not-mended` |
| [idle-stand-in-rolled-back](bugs/idle-stand-in-rolled-back.md) | `StandInTest` | `empty-stand-in-trusted` |
| [rolling-power-loss](bugs/rolling-power-loss.md) | `StandInTest`, `HeirTest` | `commit-beside-fresh-stand-in`, `heirs-not-fallen-back-on` |
| [heir-trusts-damaged-stand-in](bugs/heir-trusts-damaged-stand-in.md) | `HeirTest` | `damaged-stand-in-trusted` |
| [committed-tail-truncated](bugs/committed-tail-truncated.md) | `WitnessTest` | `commit-point-forgotten` |
| [unequal-id-windows](bugs/unequal-id-windows.md) | `UnequalSettingsTest` | `own-id-window` |
| [first-id-dated-by-one-clock](bugs/first-id-dated-by-one-clock.md) | `WrongClockTest` | `first-id-by-one-clock` |
| [horizon-in-the-future](bugs/horizon-in-the-future.md) | `OutdatedKnowledgeTest` | `horizon-locks-out` |
| [nodes-miss-a-new-manager](bugs/nodes-miss-a-new-manager.md) | `OutdatedKnowledgeTest` | `only-the-leader-lists-managers` |
| [late-operator-command](bugs/late-operator-command.md) | `OperationsTest` | `late-command-obeyed` |
| [log-trusts-a-lost-checkpoint](bugs/log-trusts-a-lost-checkpoint.md) | `NodeStatesTest` | `lost-checkpoint-trusted` |
| [torn-head-of-a-pack](bugs/torn-head-of-a-pack.md) | `ManyCheckpointsTest`, which now compares the bytes of the head | `slots-move-up` |
| [lost-store-manifest](bugs/lost-store-manifest.md) | `DamageTest` | `lost-manifest-unseen` |
| [empty-cluster-file](bugs/empty-cluster-file.md) | `DurableFilesTest` | `draft-not-synced` |
| [client-overflows-its-stack](bugs/client-overflows-its-stack.md) | `SilentFleetTest` | `seek-reenters` |
| [unread-answers-exhaust-memory](bugs/unread-answers-exhaust-memory.md) | `NetworkTest` in `runtime` | `unsent-answers-unbounded` |

To see whether the new stories depend on luck, we ran each of those in `DropTest`, `RepairTest`, `TakeoverTest`, `HungDiskTest` and `OutdatedKnowledgeTest` on seeds 1 to 30.
All passed with their fixes. Without, nine of the eleven failed on all 30. `fetch-outlives-connection` failed on 25 and `fetch-unprobed` on 18, since another timer can come to
the rescue, so those two run on six and four seeds.

**Less than it seems.**

- `witnesses-not-asked` takes out two things, because either the managers' question or the peer's own offer is enough in that story.
- `DurableFilesTest` shows that `DurableFiles` syncs, but not that every command writes through it.
- `ReplicaTest` shows that a replica survives the state, but not how a cluster gets there.

**Not guarded in this way.** None of these loses data or gives a wrong answer, except the [undetectable losses](bugs/undetectable-losses.md), which have no fix.

| Bug | What it has |
|---|---|
| The other nine rows of `heirs-that-could-not-inherit`, and the rule of `late-report-of-damage` on who reports having no state | Exploration, and one saved seed |
| `deposed-leader-raises-an-alarm`, `late-planned-stop`, `restart-buries-the-manager` | Saved seeds |
| `a-cut-that-spreads`, `client-retry-storm`, `one-accept-a-turn`, `raft-outdated-membership`, `removing-the-leading-manager`, `replacement-manager-never-ready` | Tests that we did not run again with the fix out |
| `halting-process-stays-silent`, `watchers-depose-the-leader` | Benchmarks |

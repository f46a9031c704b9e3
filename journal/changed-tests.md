# Are the changed tests as strict?

A fault test may be replaced only by one as strict. This is a model's reading of every change to an existing test, checker,
scenario, planted bug or emulator model since 0.1.0, by one that wrote none of them. Tests that were only added are left out.
The first two tables go up to 3ab6632, and their runs were made on commit 0281dd5, with single classes patched as `checks/planted/run` does.
[Later changes](#since-3ab6632) were judged by reading.

## Looser

| Change | Verdict |
|---|---|
| P4 counts from a planned restart's real stop and start, not from its planned end. | Looser, and right. P4 needs a reachable replica, and every other fault counts from its real end. A new check fails a healthy process that takes 12 s to stop. See the seeds below. |
| P4 counts from when damage to the store is first met. | Looser than counting from the injection, and right: nothing has failed before. The fault is new, so no older run is affected. Like any fault, it cancels a pending P4 verdict on an earlier one, but only once. |
| Two or more flipped bits in a last write excuse a loss on any node, not only on one that is alone. | Looser, and changed after seed 10503164 lost writes. R6 allows that loss: one replica was damaged at its crash and the other never returned. The excuse also ignores marks and other damage, which the promise does not. It still needs every whole copy to be out of reach. With the fix for damaged tails taken out, the same 4 of 120 runs fail with it and without it (commit 91dc1c6). |
| Waiting frames share a TCP segment and its fate. | Kinder to the system. It was [measured against Linux](packet-loss.md) and is still harsher at 10% loss, but rare stalls at 20% are too short. The better waits are the model's doing, not the product's. |
| `accept-stale-proposal` removes both version checks, and primaries now repeat old proposals at random. | An easier bug to find, but the old one left the second check in place, which hid nearly all of it. |
| `checks/planted/run` allows 10,000 seeds, up from 5,000. | Looser. `restart-forgets-grace` takes 5,025, so the old limit would miss it. The table gives that number. |
| `checkpoint-not-synced` drops the sync of the head too. | An easier bug. Dropping only that of the contents fails `ManyCheckpointsTest`. |

Three seeds were open as breaches of P4. With today's system and the **old** clock:

| Seed | Result | Meaning |
|---|---|---|
| 3081043 | Passes | It was a fault of the system, and is fixed. |
| 3082549 | Passes, as do seeds 1 to 60 of its file | It depends on the new clock no longer. |
| 3020820 | **Fails**, as do 41 of seeds 1 to 60 | It passes only because the checker changed. The last member stops at 14.5 s, starts at 18.0 s, and serves at 24.1 s. The old checker wanted 23.0 s. That is 9.6 s after the real failure, which P4 allows. |

## As strict, or stricter

| Change | Verdict |
|---|---|
| `RecoveryTest`'s torn write spoils two places. | As strict. One flipped bit is now mended, which a new test demands for each byte of a batch. |
| `NetworkTest` sends frames of 1,000 bytes under loss. | As strict: the assertions are the same, and tiny frames would now share one segment and meet hardly any loss. |
| The wire fuzzer's `Samples` builds well-formed writes and runs. | As strict. Random offsets could not be encoded, and the fuzzer still spoils the encoded bytes. |
| `HeirTest` waits for a heartbeat before its rollback. | That story is new. The wait hides the rollback from the witness, which is the harder case. The older story only gained a helper. |
| The rest of the excuse for unwitnessed rollbacks. | Stricter. It needs a real loss, counts peers as witnesses, and spares only that partition's history. A damaged last write needs two flipped bits. Entries applied during a grace count as commits. |
| `StoreFaultsTest` ends a stall outright, where each held read used to wait 2.5 s of its own. | As strict. The stall covers the same checks, and no assertion changed. |
| P4 is owed to heirs, a stalled disk is out at once, and a fresh stand-in is an obstacle. New members and early commits are checked. | Stricter. |
| Calibrated processor costs. | Harsher on the whole: a frame costs 25 µs and not 15, and wake-ups and decisions cost something. Bytes and batched frames are cheaper. No limit in a scenario was raised. |
| `all-restart` and `rebuild` run longer, and `tenth-fails` has five times the load. | Stricter, with the same limits. `cost-per-write` has another number of clients and requests in flight; it is a benchmark, whose figures cannot be compared with the older ones. |
| The history check has two more searches, tighter bounds, and hints from the emulator. | Sound. A hasty search can only accept, by finding an order, and a hint only narrows a request's time. An undecided key now fails exploration. |
| The audit has more episodes, shorter pauses beside the old ones, and the memory store. | Stricter. |
| Exploration draws more ambushes, late clients, unequal settings and store faults. | Stricter. |
| `ScriptedService` swallows failed reads. `KnownFaultsTest` fails on a slow stop. | Stricter. |
| `PlacementTest`, `CheckersTest`, `NodeStatesTest`, `WorldTest`, `ScriptedCluster`, `anotherFormatIsRefused`. | Only names, files and versions have changed. |

## Since 3ab6632

These are looser, or kinder to the system:

| Change | Verdict |
|---|---|
| P4 waits for a second `recover` if the first one's source crashed at once (269569c, 1fb370b). | Looser, and it covers a [real limit](bugs/recover-unexplored.md). It first took the system's word that the copy was lost, and now needs a source that was empty, shelved or ahead of its log. Meanwhile alarms of damage and unavailability are excused for every partition, as they name none. |
| After a recovery, the reads that may have seen a lost write are not checked, and the history may fork at an entry of the source (269569c, 1fb370b, c7f2d3e). | The first could be checked against the old history, and is not. The second is right, as a source can end in entries that never committed. It is allowed once. |
| P4 counts again when a compaction meets a damaged block that a read has met before (aeedab0). | Looser, and changed after seed 22216394 failed. It is right: the read costs one copy and the compaction all the node's others. It cancels a pending verdict on any partition, once more for each such fault. |
| P4 is not owed to an heir from when it is named to stand in again, where it was from when it was ready (dca371a). | Looser, and changed after seed 31311527 failed. That heir's log had a gap, so no whole replica was left. The rule also excuses a recalled heir with no gap. In return such an heir now counts together with the first stand-in. |
| An heir's appointments are not counted while any node has a slow disk or a bad network (1fcc84e). | Looser, and changed after seed 31402369 failed. It lets a real weakness pass: when every sync takes 0.9 s, nodes are given up and taken back once a second. That is not fixed, and the promises say so. The rule is none of P1 to P5, and still applies once such faults have ended. |
| A manager's two emulated prices fall to 0.63 and 0.59 (e588edd). | Kinder. Real managers gained as much or more, in two series. Emulated figures of a large fleet are not comparable across it. |
| The load generator sends at most 128 requests a turn, where it sent 1,024 (095e102). | Smoother bursts. A wait still counts from when its request was due. |
| The audit lets an id's date be off by the drift that it gave the nodes' clocks ("Allow an id's date the drift that the audit gave the nodes' clocks"). | Looser, and changed after a run failed on an id dated 26 ms ahead. The old check was wrong: a client dates ids by the nodes' clocks, which the previous episode had left about 0.27 s ahead. The allowance grows by that much with each drift, both ways, and outlasts the restart that resets a clock. An id dated by the managers, an hour late, still fails. |
| One seed in eight is a disaster and draws no rollback. Half of the rolling power losses are kills. | Wider, and a little thinner for the older faults. |

These are as strict, or stricter:

| Change | Verdict |
|---|---|
| What `recover` may lose. | Stricter: only the entries after the named one, where any loss and any retry were excused. The excuse for an old image now ends when it is exposed. |
| `Estate`, and P4 for heirs. | Stricter. Whatever was owed before still is, except after a recovery and as above. It is now owed with no stand-in too. It takes 3 s for the managers' 4 s of waiting, and any planned stop in a run excuses not waiting. |
| New rules: restless heirs, a disk given up for old damage, a sound copy called damaged, a checker that throws. | Stricter. |
| `TakeoverTest` waits 20 s more. | Stricter. Both assertions stay, and the longer wait [exposed a loss](bugs/only-the-primary-confessed.md). |
| `ShelvingTest` waits for the erasure, not for a second. | Stricter in time: it restarts as soon as the next write is synced. It asks for the erasure itself, so `RecoverTest` is what shows that a node does. |
| `anotherFormatIsRefused` offers format 4. | As strict: 3 is now the current one. |
| The audit's `new_client_with_late_managers` lets an id expire. | As strict. Only an id that is really older than the window may. It also checks the id's date, and a plain call. |
| The audit's `rolling_reboots` may wipe the last node too, and any early expiry is a violation. | Stricter. |
| The audit wants a write in the last read only if it ended before that began. | As strict. That is every write, except in the new episodes that accept a loss. |
| The audit accepted losses one at a time (41134f6), for no stated reason. | It hid nothing: three at a time passed in six runs, and is the rule again. |
| The audit's upgrade crashes three processes, adds ballast, and waits for a whole cluster before each step (30e26b2). | Stricter on the whole. A restart no longer follows straight on a pause. |
| The audit's `old_damage` and `after_copies` pick three nodes that share a partition, not any three (61a89d0). | Stricter: some partition now always rests on the one that is left. |
| A fault file's cuts silence the kernel too, and its log is written directly. | Closer to real faults. Until 6b43f53 no drill or audit ran the direct writes. |
| `ClusterStateTest`, `CheckersTest`, `EngineRig`, `StoreContractTest`, `Histories`, `RehearsalTest`, `HungDiskTest`, `ScriptedCluster`, `EarlyVerdictTest`. | Only types, helpers and signatures have changed. |

## A limit that was less than R7

A former member that is the only node able to stand in, and that the primary's log no longer reaches, discards its state.
R7 has it keep that until the partition is whole. If the last member's disk is lost before the new copy is done, the older writes
are gone too, although a replica that had saved them never failed. It takes a stand-in that fails first and a trimmed log.
0.1.0 did the same in more cases, and no checker was loosened for it: P4 was not owed to any heir then. It has since been closed, by
[shelving the old state](bugs/discarded-before-the-copy.md) for `recover`.

## Many regression seeds no longer reach their bugs

The files are unchanged, but new prices and timings give each seed another run. Each fix below was taken out again.

| File in `regressions/` | Its seed fails | Of seeds 1 to 60 | What else notices |
|---|---|---|---|
| `rolling-power-loss`, `heirs-reset-too-early`, `restarted-heir-disinherited`, `idle-loop-on-a-stalled-disk`, `damaged-first-batch-of-a-segment` (on 91dc1c6) | Yes | | |
| `late-report-of-damage` | No | 18 | `HeirTest`, with both halves of the fix out |
| `damaged-tail-of-a-backup`, `damaged-tail-of-the-last-member` | No | 2 each | Now `RecoveryTest` |
| `idle-stand-in-rolled-back` | No | 0 | Now `StandInTest` |
| `sick-primary-drops-its-backup` (the rule on heirs) | No | 0 | None of the stories |
| `commit-below-the-base` | No | 0 | None of the stories |
| `hung-disk-during-a-fetch`, `hung-disk-during-replay` (with the idle probe out too) | No | 0 | The idle probe now covers both, and has a seed that works |

The other files were not tried. Each of these bugs has since been given [a test of its own](exploration.md#which-test-guards-which-bug). A saved seed guards a fix only until the next change of timing; a story that waits for its events goes on doing so.
No story failed either when a primary committed or read beside a stand-in that was not ready, on which the heirs' takeover rests. `StandInTest` now does.

## Recovery by evidence

Judged by reading, from 6bfe78a to 346967a, by a model that wrote none of these changes. Every fix in `checks/planted/undone/` was then taken out against its story.

| Change | Verdict |
|---|---|
| The excuse for a lost write. | Stricter: it has no time in it, and needs a write above the floor whose every acknowledging member was harmed. At first it also counted harm from *before* the acknowledgement. That was corrected, and an excused loss now fails a run that was to spare a disk. Still wider than the promise: a disk with a flipped bit counts as harmed for good. |
| P4. | Stricter: only a fault of the partition's own nodes or of the leading manager restarts the 15 s, and requests are judged too. It excuses the wait for an absent member or voucher, and for an absent manager. At first a product that never cleared vouchers could widen that unseen, and going on alone restarted the clock. Both were corrected. |
| Exploration takes no rare branches when a slow disk or a bad network lasts for good. | Both faults are new, so nothing older is looser. The combination is unexplored. |
| `RollbacksTest`, `WitnessTest` and `HeirTest` become `OldDiskTest` and `StandInTest`. | Mostly stricter: they demand a wait of 90 s and no loss, where the old ones excused one. |
| A learner no longer mends members that were all rolled back. | **Looser.** 6bfe78a saved that write. Now it is lost, with an alarm and the copy kept. The promise allows it. |
| A rolling power loss, and old images below the floor, now wait for a node or an operator. | **Looser** for P4, by the stated exception. |
| A planned stop of the only other node holds writes for 8 s, not 100 ms. | **Looser**, and what the rule for going on alone demands. |
| An unavailable partition is tried ever more rarely, not left alone. The checker for restless heirs is gone. | Looser. One story bounds the tries. |
| Four Raft tests kill where they cut the power, and two write a manager off. | Needed by the managers' exception. The fault run still cuts power, and restores images of any age. |
| A lone disk may stall for 450 ms and keep its roles, not 650 ms. | **Looser**, on purpose: the limit for a hung disk fell from 900 ms to 600 ms. |
| Patience under noise may reach four suspicion times, not two. | **Looser.** It undoes 543f9e7, made after rack losses on a busy machine waited 2.9 s. |
| `OperationsTest`'s dry run, the log's format number, the entry codecs, `CheckersTest`. | As strict, or stricter. |

Three stories then passed with their fixes out ([what became of them](exploration.md#which-test-guards-which-bug)): `admitted-ahead-of-report`, `damaged-stand-in-trusted` and `only-the-leader-lists-managers`.
So did `sick-primary-drops`, which is removed: such a drop is now only advice. The other 29 fail as they should.

## Since 346967a

Judged by reading, by another model that wrote none of these changes.

These were objected to, and taken back:

| Change | Why |
|---|---|
| Runs with a failure on very slow disks or lossy links were held to 30 s. | Nothing narrows P4. They fail at 15 s again. Only a label is left, which excuses nothing. |
| The audit's `lasting_slow_disks` left out the gateways, after their requests had waited too long. | A gateway is a real and patient client. |
| The audit's `bad_calls` paused for 8 s after a call that hoards memory, not 2 s. | Timing that was changed to pass. |
| Seeds with a lasting slow disk or bad network ran with the default log sizes. | That hid trimming and copies from every check, while the reason, a sync for each tiny segment, held only for segments on slow disks. |
| P4 was not owed to a filling member that had applied nothing. | It may hold the whole log. The seeds behind it were another fault of the checker. |

These are looser, and stay:

| Change | Verdict |
|---|---|
| The rare branch that refuses a call as one of a crowd pretends for 1 s in 16, not all the time. | Changed after seeds failed, and right: a node that always claims to be overloaded is no failure that P4 covers, and the client is meant to slow down. Real crowds are refused as before. The branch is met less often. |
| The injected yield of a new primary happens once for each replica and boot. | Changed after seeds failed, and right: the injection itself could keep a partition from ever having a primary. Repeated yields are now explored only where they have a real cause. |
| On a lasting slow disk, segments of 2 and 8 KB become 32 KB, and the log grows with them. | Changed after seeds failed. Such segments exist only to make tests reach the rare paths, and made 0.2 s syncs an overload. Rare branches under lasting slowness are still unexplored. |
| The audit's two clients with 0.6 s of patience rest while every sync takes 0.8 s, and send no bad calls. | Changed after runs failed. The first is right. The second passes over a **real weakness**: a client that repeats a 5 s read every 0.6 s stalls its partition. It is not fixed. |
| The audit's last reads go 16 at a time, not 256. | Right: inboxes are now full, no fault is on, and every one is still read. |
| No seed loses both half of the managers' disks and a partition's last copies. | The loss is one that the promise allows, but it is **silent**: a rebuild goes on from an old copy without `recover`. [The manual](../docs/managers.md#rebuilding-the-managers) says so, and no seed explores it. |
| A commit restarts the clock of a stall, and a new version that of a voucher that is kept. | The first is right, and each request is still held to 15 s. The second would miss a voucher that is kept through a new version every few seconds. |
| A copy that is let go too early is judged by the configuration's own count of whole members, and by a later full copy. Only intact disks must be kept. | It takes the product's word unless a copy proves it wrong. The old check raised false alarms. `formers-delete-early` still fails the first seed. |
| Members that a rebuild names need not hold earlier commits, and a manager that was away during a rebuild counts as harmed until it has caught up. | Rebuilds are newly explored, so nothing older is looser. Such members are doubted, and commits under the new configuration and the history are checked as ever. |
| The check of retention skips the step out of a recovery that has saved nothing yet. | Changed after 4 of 275,000 seeds failed, in which a rebuild undid such a recovery. Its source holds no write of the new history. One attempt at this left the check for an intact disk that is called lost uncalled; it is back. |
| The 8 s before going alone may have ended under the version at which that was proposed. | Right: the absent member can return between a proposal and its acceptance. |
| `LookAheadTest` has 60 users, not 200. | It asserts the same of one batch, which is now smaller. It says nothing of calls that span batches. |
| `PricesTest` no longer tests the fixed gap between turns. | That mechanism is gone. `PacingTest` covers the rule that replaced it, but no test covers the emulator's use of it. |
| The rule against atomics spares `state.calls`, `state.work` and `NodeStates`. | Replay is unaffected, since the emulator runs a loop and its workers on one thread. For the same reason no seed explores a race between them. |
| The scenarios `real-fleet` and `real-fleet-408` are deleted. | They modelled earlier real runs with the fixed gap between turns. They held a rack's loss to 3 s, and nothing replaced them in that commit. |
| The audit no longer plants `old-proof-accepted`. | The managers' marks hide it from outside. |

These are as strict, or stricter:

| Change | Verdict |
|---|---|
| `NodeStatesTest`'s heap service that saves. | Stricter. The flag that it asserted is gone. It now demands that the checkpoint is exact although entries come in meanwhile, and still that no other partition is held. |
| `EarlyVerdictTest` and `SpreadingCutTest` were timed for a suspicion of 450 ms, and timed back when that returned to 700 ms. | As strict as before both. A dead machine must now be got over in 290 ms, not 400 ms. Two cases that were added in between rose by the same 250 ms. |
| `KnownFaultsTest` waits 300 ms before its cut, and `OldDiskTest` for a learner's acknowledgement in place of 100 ms. | As strict. Both only establish the premise, and no assertion changed. |
| `ManagerEvidenceTest`'s blackout without a manager. | Stricter: it must now end unaided, and the write-off has another story. |
| The audit's `last_never_returns` becomes two episodes. | Killed nodes must resume unaided as before. Rebooted ones may wait, by the exception to P4, and must name the absent node. |
| The audit's lone node may answer reads before it goes on alone, and must refuse writes for 8 s, not 4 s. | What the rules demand. The reads are checked like any other. |
| The audit's `sleeping_primary` holds writes back and wakes to reads in its sockets. | Stricter: it catches `read-without-lease` again. |
| The audit's upgrade is one blackout. A full inbox may push out its oldest message. | The upgrade is no longer rolling. Only a message 1,000 ids behind the newest may be missing, and the search for an order checks which. |
| Exploration fails a storm of events, draws several workers, and loses the managers' disks. | Stricter. |
| `StandInTest`, `NetworkTest`, `ClusterTest`, `CheckersTest`, `FaultRun`, `ScriptedService`, `PatienceTest`, `LeasesTest`. | As strict, or only signatures have changed. |

## Since 68f7680

Judged by another model that wrote none of these changes, by reading unless a run is named.

| Objected to | Why, and what became of it |
|---|---|
| The check of retention skipped every configuration without members, and every `recover` from one. | It was meant for a node that a rebuild could not know, but also hid a forgotten former member in an ordinary outage. It now holds only for the configuration that a rebuild founds. |
| Seeds with a lasting slow disk or bad network ran without rare branches, and with larger segments. | The product now copes. Of the 1,124 seeds in 10,000 that this altered, 4 failed without it, and 3 of those failed with it too. It is deleted. |
| The audit's impatient clients rested on slow disks. | Tried without: their writes were answered in time, so they are back. A client that tries a read only with 0.6 s of patience got nothing for all 34 s, since a read waits for the writes that it could have seen. Such a read is now retried through any client, as a write is. That is still a concession. |
| The audit sent each bad call once. | `nagging_reader` now repeats an endless read twice a second. A `Store` service passes, with the same concession. A heap service did not. |

These are looser, and stay:

| Change | Verdict |
|---|---|
| A first pause must move nothing up to 330 ms, not 550 ms. | The product's choice, made to shorten the wait. The limits for a pause and a cut fell with it, and 550 ms still holds for a node that was lately late. |
| A read in a recovered history shows which writes it has lost. | Right. Only entries after the one that the operator accepted are given up, as they would be at the next write. |
| P4 is not owed to a filling member whose state has not been seen since its disk was harmed or its history given up. | Right, and narrower than the form that was refused before: a filling member that has merely applied nothing still counts. |
| A manager that is away when its group is founded anew counts as harmed until it has caught up. | Right: it holds none of the new log. |
| A partition waits for `recover` after a rebuild if a member is written off, emptied or damaged. | It did resume, sometimes from a stale copy. P4 yields to P1 here. The story demands the wait, and then the data. |
| The story of two rebooted members that are cut from each other has no third node. | A third now takes over, and another story asserts that. |
| Elections are counted when the leader's first decision commits. | Hardly looser. `doubted-manager-votes` still fails the story that depends on it. |
| Seventeen saved scenarios are deleted. | All pass on the later code, so none went for failing. They also passed with their fixes out, and stories that do not have taken their place. |

These are as strict, or stricter:

| Change | Verdict |
|---|---|
| Stories match typed events, not the trace's wording. | Each match was compared. A count of zero can no longer hold because a sentence changed. `DropTest` now also demands that the rollback is seen once. |
| A flipped bit is harm when it flips and when it is found, not for good. | Stricter, for P1 and P4. |
| Seeds lose the managers' disks and a partition's members together. | Stricter. They still spare that where a restored or given-up copy could mislead, so that case stays unexplored. |
| `SaturationTest` lets a slow node get primaries back, where it allowed two changes of any kind. | Changed after a failure, and as strict: no other move may happen, for longer, and the node's share is bounded. |
| A retry's entry is found as a repeat, not by its command. | The entry no longer holds the command. The inbox is checked as before. |
| `RepairTest`'s held-up report, `OutdatedKnowledgeTest`'s followers, `checks/planted/guards`. | Stricter: the two stories passed with their fixes out, and the guards now run in CI. |
| `PacingTest`, `EntryCodecsTest`, `UncommittedRowsTest`, `DamageTest`, `ReleasedDataTest`. | They follow a changed mechanism, and assert as much. |

## Since 6434e623

A model that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| `Rescuer` runs no `recover` while every manager is an old image | **Looser, not justified.** Two seeds failed the retention check, and the emulated operator was changed instead of the product. Only newly drawn scenarios are affected, but a real operator can do this. A story was then added, `RestoredManagersTest.aRecoveryUnderRestoredManagersDeletesNoCopyThatTheyDidNotKnowOf`. It passes, so the two seeds' cause is still untraced, and the exclusion is still to be taken back. |
| P4 is not owed while a holder is unheard (`Prospects`, `Circumstances`, `ManagerDisks`) | **Looser and justified.** Uncleanly rebooted managers look like old images, P1 comes first, and the promises now state the wait. It is a weaker promise, though. The checker also counts wiped, damaged and unseated managers. |
| `Rebuilds` believes 12 refusals, not 6 | **Looser and justified.** A leader can outlast its followers by 4.8 s, so 3 s misled the checker. Service is owed up to 3 s later in that case; the 15 s limit on a rebuild stays. |
| `Harms` spares the last node that knows the cluster | **Looser and justified.** Nothing can be rebuilt once every disk that knew the cluster is gone. |
| The draw of scenarios | **Looser and justified** for single seeds: a quarter of the disasters, and the few seeds with slow links, now stand for other scenarios, without planned restarts or bursts respectively. Wider overall, with restored managers, blackouts and backups. |
| `ReplayRulesTest` exempts `CallingThread` | **Looser and justified.** The one class returns the thread's identity, which is only compared. It is exempt from every forbidden type, not only threads. |
| `VerdictsTest` awaits another alarm | **As strict** on the data, since such managers now rebuild. `RestoredManagersTest.managersResumedFromImages...` awaits the alarm "adopted a version". |
| `Alarms` replaces `Mishaps.hasCause` | **Stricter:** a disk's alarm needs a cause on that machine. One rule is looser and justified: "a copy of another history" is excused after a `recover`, which makes one. |
| P4 counts a machine that is cut off as absent | **Stricter.** Service is owed where it was excused. |
| `ExplorationTest` and drawn scenarios allow unread keys; drawn ones also unfired faults | **As strict**, since neither was checked before. Undecided keys now fail everywhere, which is stricter. |
| `Checker`, `Verdict`, `Report`, `ModelJudge`, `CheckerTest` | **Stricter.** Undecided and unread keys fail, and more findings are certain. |
| `Story.leaveTheModel` | **As strict** for existing stories: only new ones call it. It turns off all verdicts, those on crashes and alarms too. |
| `aHashTableInAnotherOrderRaisesNoAlarm` replaces `listsInAnotherOrderRaiseNoAlarm` | **Stricter.** The old test demanded silence about a reversed list, which was the bug. The new one has real hash tables, a copy and a failover, and its neighbours demand the alarm. |
| The learner story of `OldDiskTest` became two | **Stricter.** One demands the writes back, and the other keeps the old assertions for a late learner. The old timing, with the learner running throughout, is in neither. |
| `DamageTest`, damage found by a compaction | **Stricter.** It drops the message's text, but demands exactly one report, and that the neighbour survives a crash. |
| Runtime `NetworkTest` and `FaultsTest` | **As strict.** A greeting precedes the same frames. The limit still closes clients; that peers pass it is intended, and asserted. |
| `HelloTest`, `RecoveryTest`, `SlowDisksTest`, `RebuildTest` | **As strict** or stricter: the next revision and format, more seeds, and a story that must now pass. |
| Planted bugs, audit and model | **As strict.** The plants follow renamed code, and the rest only adds. The two new guards were not run. |
| `ReplicaTest`, `SlowCallTest`, `DecisionsTest`, `OldDamageTest`, `LeasesTest`, `BallotTest`, `FormatTest`, `ReadAheadTest`, `RequestIdsTest`, `ReleasedClusterTest`, `DashboardTest` | **As strict**, by their removed lines: helpers, arguments and a skip message. |

Judged by reading; nothing was run. Not read: the changes to the emulator and the load driver, `HintedOrder`, `TrueOrder`, `Gaps`, the model's code, test rigs other than `Story`, the two new guards, the stories that leave the model, and tests that only gained lines.

## Since 730ab505

A model that wrote none of these changes read them. Afterwards the late entry of an archive became a known issue, with no test yet.

| Change | Verdict |
|---|---|
| `HeapOrderTest.copiesThatLoadAQueueBackwardsDoNotServe` passed, and is now expected to fail | **Looser, not justified.** The test was not wrong, and neither replacement is as strict: a reversed queue is now served, with an alarm, where the partition stopped. The trade is deliberate and is in the known issues, since a right hash table can look the same and was stopped too. But it exchanges a wait for a wrong answer, which stays an open bug. |
| `BackupHistoryTest.anArchiveNeedsTheServiceThatWroteWhatIsRestored` awaits the archive before the upgrade | **Looser, not justified.** It failed once, and its timing was changed instead of the product. By its new comment, an entry that is archived late counts as the new version's. The guide still says that a time before an upgrade can be restored onto the earlier version, and no known issue or marked test shows the exception. |
| `RecoverTest.aNodeThatReturnsWithTheLastCopyKeepsItForRecover` writes before it reads | **Looser, not justified,** though small. It passed with a read alone, and two of its five machines are left, so "a single machine goes on only once a write has waited" does not apply. It now reads first again. |
| `RecoverTest.aNodeThatWasOnlyPausedKeepsTheLastCopyToo` | **Stricter.** It must pass, and also recovers and reads. The write that its lone machine needs is a known issue with a marked test. |
| `Alarms`, `AlarmsTest` | **Stricter.** "Unavailable" needs a partition without members, and "no copy in reach" a cause in that partition; any harmed disk excused both. A partition without members now suffices with no harmed disk, but `Retention` objects if an intact member was given up. |
| `Rescuer` runs `recover` under restored managers again | **Stricter.** It takes back the exclusion that the last reading found unjustified. |
| `Retention.forgottenKeepers`, with `Harms` and `Checkers` | **Looser and justified.** Restored managers cannot name a keeper that they never knew. It holds only if a partition's first change after the restore is a recovery, and deleting such a copy still fails. It also excuses a keeper that the images did know. |
| `recovery-from-a-learner-that-was-let-go.toml` runs 5 s, not 4 | **As strict,** with the new case in `DecisionsTest`. The workload did change, but only so that the fault at 4.9 s falls within it. By its author's account the seed no longer reaches a `recover`, so only that case guards the bug. |
| `HeapValuesTest`'s state that cannot be saved is large, and waits 120 s first | **Looser and justified.** A small state now drops the write, which a test demands. The wait, which the author's account omits, lets the next sample fall due: the alarm is shown within 6 s only at best, and at this size may take about 110 s. |
| `HeapReplicasTest`, reads from a dead primary | **Stricter.** A small state must stop and later answer 99. A large one keeps the old assertions, and has a marked twin. |
| `OldDiskTest.aNodeThatReturnsAfterItsWriteOffKeepsTheWritesThatWereLost` writes once more | **As strict.** Without that write the partition now goes back to the lost writes, which another story demands. |
| `OldDiskTest.aWrittenOffNodeKeepsAlsoTheLostWriteOfItsLastMoment` | **As strict.** It must pass, with another alarm, and the write must be in a file. That it is not served remains a known issue. |
| `RebuildTroublesTest.statusNamesTheCommandWhenARebuildWasBrokenOff` has a node away | **As strict.** With all nodes up the rebuild now ends unasked, and a new story demands that, with the data. |
| `ClientTest.aSlowCallIsAnsweredAfterManyLaterOnes` holds a write, not a read | **Looser and justified.** Slow reads are no longer repeated, on purpose, and a new test demands that. A read that a node never answers is no longer shown to recover. |
| `UnreadCheckpointsTest.contentsThatCannotBeReadAreNotSetAside` | **As strict.** The replica stops instead of the process. Nothing may be damaged and every row must return, now in three cases. |
| `FailedCommandTest`'s second write has an id; `NewVersionTest`'s last write has a new connection | **As strict.** Both demanded a bug, and new tests demand a refusal in the old cases. |
| `HelloTest`'s certificates | **Looser and justified.** The shared certificate still speaks for both roles, so that released keys work. The roles are now listed exactly, and named keys have their own tests. |
| `ReloadingServiceTest` replaces a marked test of `LeashedLoaderTest` | **As strict.** The old one demanded what no JVM does. The case that is left, a heap service's reads, is marked. |
| `LongPipelineTest`, new and then rewritten | **Stricter** on replies: every command that ran must get one. It no longer asks another connection for a reply after the overlong pipeline. |
| `OpenScenariosTest`, `SlowHardwareTest`, `GoingAloneTest`, `HungDiskTest` | **Stricter.** Five marks are gone, and the added seeds and sizes include the old ones. The renamed scenario on lossy links has the same body, and its mended half has a passing story. |
| `MeaningTest`, `RealClockTest`, `HarmfulCallTest` | **Stricter,** or as strict: real class files, more cases, and two marked cases that must now pass. |
| `NodeStatesTest`, `DamageTest`, `FailedReadsTest`, `FewerLoopsTest`, `TlsTest` | **Stricter.** Marks are gone, and the bodies are the same. |
| Planted bugs | **As strict.** Three follow changed lines, one also undoes a second safeguard, and one is new. They were not run. |
| The emulator, `Cluster`, `ClockCalls`, `HistoryFile` | **Stricter,** or as strict: bad sectors, an identity for each process, more clocks and longer names. The draw of scenarios is unchanged. |
| `HostTroubleTest`, `KeptVersionsTest`, `NetworkTest`, `BorrowedTurnTest`, `RegistrationTest`, `HeapRig`, `StubCluster` | **As strict,** by their removed lines: helpers, arguments and renamed methods. |
| The known issues and the marked tests | **They match but for two rows.** Every marked test has a row, some rows have several, and every test that a row names has a mark for it. Two rows say that they have none: the new one on a path that drops large packets, which is a bug in the product and is owed one, and the undecided key. |

Judged by reading up to `18380c56`, and nothing was run; not read: most new test files, most tests that only gained lines, and the product's changes beyond a few excerpts.

## Since d465ae8c

A model that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| `ArchiveCheck` lets an archive end after a write-off | **Looser, justified only in part.** An archive must now end where a write-off let doubted logs go on. But the check excuses every partition once any write-off has been sent, and no test demands that an archive outlives a harmless one. In a trial it did. Since mended as the reader proposed: only a partition whose own voter was written off is excused, and `ArchiveTest` has that story. |
| `LoadedOrderTest` asks `compareOrders` | **Slightly looser.** The verdicts on order are the same, and one is stricter. But three right services no longer pass through a load, so nothing asserts that they raise no alarm there. In a trial they raised none. Since mended: the test asserts that again. |
| `HeapOrderTest`: one test replaces three on a queue that loads backwards | **Stricter.** It demands the right answer where they allowed a stop or an alarm, also after a restart. `HeapReplicasTest` still fails if a doubted partition does not go on, or does so without an alarm. |
| `HeapOrderTest.copiesWhoseLoadSortsAQueue...` is new and marked | **Hides no regression.** A load that sorts or rotates a queue was served wrongly, with no alarm, at `d465ae8c` too. |
| The inbox checker's first search | **As strict.** Turns only take orders away, and only a found order counts. The exact search is unchanged, and the comparison with the real class now also covers pipelines. |
| `ModelJudge`, `HintedOrder` | **As strict.** An `Error` rules an order out where it ended the check. Every answer must still be explained. |
| `LongPipelineTest.severalThatBeginTogether...` sends 6,500 commands, not 4,000 | **As strict** or stricter. Both sizes pass, and both hung with the room shared evenly, though by its author's account the old size once did not. |
| `LongPipelineTest.aLongerOneEnds...`, `SharedRoomTest.commandsThatStayHalfSent...` | **As strict.** They demanded a last error, which made a library skip a command. They now demand exactly the replies of what ran, and a reset fails them. |
| `TakeoverTest.aFetchThatDiesWithItsConnection...` adds a cut of 60 ms | **Stricter.** The old test had become wrong: all six seeds passed with its planted bug. Now all six fail with it, and pass without. |
| `NewVersionTest`, `RequestIdSyntaxTest`, and `ChildArgumentsTest` for `LocalProcessTest` | **Stricter,** or as strict. The first loses its mark and asserts the whole reply. The others demanded bugs, and new cases demand the opposite. |
| `LeashedLoaderTest`, `ReloadingServiceTest` | **Stricter.** Two marks are gone. Decoding now takes the node's own path, and fails with its fix undone. The cluster, not one instance, must answer a heap service's later read. Other loops of the JDK stay marked. |
| `SaveBudgetTest` first times a save | **As strict.** The numbers are the same, and a new case bounds the saves before that. |
| `BackupHistoryTest.anArchiveNeedsTheService...` | **Stricter.** The wait that the last reading found unjustified is gone. A term that the archive missed whole has a marked test. |
| `SaturationTest`, `GoingAloneTest`, `DeafLeaderTest`, `HeapValuesTest` | **Stricter.** Five marks are gone, with the same bodies and limits, and the added seeds include the old one. A save that changes its fields every time has a new marked test. |
| The emulator's paths that drop large packets | **As strict.** Such a path counts as a cut, and other cuts are unchanged. |
| `RebuildTest`, `RegistrationTest`, `ReplacedNodeTest`, `TracedPositionTest`, `HeapServiceTest`, `HostTroubleTest`, `DecisionsTest`, `HeldWritesTest`, `LogTailTest`, the rigs and the load's keys | **As strict** or stricter: helpers, arguments, and more cases beside the old ones. |

Judged up to `cb64b900`. The trials and undone fixes that are named were run once each, and the rest was read; not read: most new tests, and the product's changes beyond excerpts.

## Since cb64b900

A model that wrote none of these changes read them. No fault test's limits, timing or seed were eased.

| Change | Verdict |
|---|---|
| `ArchiveCheck`'s excuse for write-offs | **Stricter.** Only a partition with a written-off member or voucher is excused, and only until its archive has caught up in a later term. `CheckersTest` shows both sides. The last section says that it had been narrowed already, but at `cb64b900` any write-off still excused every partition. |
| `LeashedLoaderTest.aLongTextIsSplitAsTheJdkSplitsIt` | **Slightly looser.** The method that it called is gone, and it now compares a leashed class with a plain one, which is the real path. But a character class replaces its escaped separator, and it would pass if both threw the same message. The JDK's own `split` now gives the result, so little rests on either. |
| `LeashedLoaderTest.aDroppedCallEndsInAnyLoopOfTheJdk` uses `Pattern.split` | **Hides nothing.** A linked copy that could fill the heap is now refused, which a new test demands. A smaller one still runs to its end. The mark and the known issue stay. |
| `ModelJudge` calls a key undecided if its calls come out differently when they run again | **Looser and justified.** Such a service has no model, and its right answers were called wrong. A wrong answer on such a key is now undecided too, but that still fails a run. Its other keys are judged as before, which `CheckerTest` demands. |
| `ReplayRulesTest` exempts `ContextLoader` | **Looser and justified.** A new rule allows that class only the current thread and its context loader. |
| `HeapOrderTest.copiesWhoseLoadSortsAQueue...`, `RealClockTest` | **Stricter.** The marked cases must now pass, and the first demands the right order, also after a restart. The new marks are on other cases, each in the known issues: an upgrade, a clock inside the JDK, and an order that each JVM draws. |
| `EndlessCallTest`, `CheckerTest`, `OpenScenariosTest` | **Stricter.** Three marks are gone. The stuck call sleeps 120 s, not 7, but the verdict must now name it. The slow stand-in keeps its seeds, and the conflicting copy is a new known issue. |
| `PlannedStopTest.theEndIsNotOrderly...` gives its writes ids | **As strict.** The reply of a write without an id is no longer withheld, which a new test demands. |
| `RequestIdSyntaxTest` and `failover.js`: node-redis needs ids | **As strict.** The workload changed with the product. The assertions are the same, and a write without an id must be refused. The failover no longer shows that library's writes without ids. |
| `TlsTest` | **Stricter.** A pair must fit its holder, and the new cases refuse more. |
| `NamedKeysTest` no longer sends an `Offer` | **As strict.** That is now a message of Raft, and the class already shows that a node is not heard there. |
| `ShiftedCopy`, `ClockCalls`, `Deployment`, `CallWatch`, `Explorer`, `HistoryFile`, the emulator | **Stricter,** or as strict: libraries and static randomness are covered, an endless call fails its run, and there are two more faults. |
| Planted bugs | **As strict.** Two follow changed lines. |
| `BackupHistoryTest`, `ArchiveTest`, `SlowCallTest`, `RestoredManagersTest`, `ReplacedDirectoryTest`, `CallsTest`, `FormatTest`, `LogTailTest`, `ShelvingTest`, `OneNode`, `Group` | **As strict,** by their removed lines: helpers and arguments. `ArchiveTest`'s routes now come as a later event. |
| The known issues and the marked tests | **They match but for one row.** Every marked test has a row, and every class that a row names has a mark. The row on explored seeds has no test. It listed five seeds' failures as untraced, of which two were fixed and two belong to other rows, and now names the one that is left. What remains of [a wrong route](bugs/archive-follows-a-wrong-route.md) and of [outdated lists](bugs/rebuild-with-outdated-lists.md) has neither a row nor a test. |

Judged by reading up to `caf7ae77`, and nothing was run; not read: `HostedMachine`, most new tests, and the product's changes beyond excerpts.

Changed after that reading, and read by nobody else: the planted bug `removed-node-invited` also undoes a new second safeguard in `Registrar`, with which its test had begun to pass. The test is the same.

## Since 31de97cf

A model that wrote none of these changes read them. It found no changed test that hides a loss or a wrong answer. Several had become weaker, and all but one of those pass with their strictness restored. Nobody else has read the restorations.

### Still weaker

| Change | Verdict |
|---|---|
| `slow-stand-in-after-a-recovery` is now marked | **A regression, which a mark does not fix.** Seeds 6, 17, 21 and 24 of its 24 break P4. By its author's account, the rule for witnesses adds three recoveries, whose crashes meet the slow disk. The scenario was first eased, and is back unchanged, with the eased one beside it. All 24 seeds run, and only P4 may fail. |
| `Alarms` excuses the alarm of a last copy | **Wider than the rule.** Any fault of any process excuses it, so exploration would miss nearly every false alarm. That costs a spared disk. A missing alarm is caught where a roll is the only fault. |
| The audit runs `recover` for whatever waits | **Looser.** It must lose nothing, but the audit does not ask whether the wait was due. Only the emulator's `Prospects` does. |
| `OldDiskTest` runs `recover` if a mark gave the image away | **Slightly looser,** since the product's verdict picks the branch. Three of seven cases still resume unaided, and all demand every write. |
| The planted bug `lost-member-stays` | A story finds it, and exploration is no longer said to. |

### Restored

| Change | What was wrong, and what holds now |
|---|---|
| Marked open scenarios look in many seeds | `cut-after-pauses-and-a-restart` **failed for the wrong reason**: none of its 600 seeds broke P4, and six left a key unread behind the lasting faults. A lost write would have satisfied any of these marks too. Now only P4 does. The bug is still there, in 15 of 6,000 further seeds, so the search starts near one. That scenario now allows its one key to stay unread, as others do; those runs were not traced. `only-whole-copy-hangs`, with its larger ballast, fails for the reason that it names. |
| `conflicting-copy-beside-a-cut` was deleted | Its bug has a marked story. Its 60 seeds pass, and are a test again. |
| `ReleasedHeapTest` waited 300 s for a whole cluster | That also covered moved tests, which had had 15 s. Three seeds of the test with faults need 20 s. It gets the 60 s of a failing node's back-off on top, and all others have 15 s. |
| The released image with a wiped member | It had lost its second blackout, and did not demand the wait. |
| `SaturationTest.aSlowMachineSheds...` allowed 45 s, not 1 | **Looser and justified,** as only a lasting imbalance may move roles. The limits on waits are the same, and it has three seeds. Relief takes 28 to 34 s, so it now has 40, in which the slow node may gain nothing. A wrong guess of the reader's: no role moves between healthy nodes. Four to eight do, with the relief, to even the counts, which the old test allowed at that moment too. |
| Deleted heap tests of behaviour that remains | Back, for the new path: old callers' dropped writes across a copy and a restart, an upgrade that fails only on the primary, an unloadable state beside other partitions, and a read that needs new classes. That read now fails once, where it used to be answered. |
| `HeapValuesTest`'s twin decimals | Any dropped call passed. The error must now name the decimal, and the next call must find the state whole. |
| `RealClockTest` lost its marked clock inside the JDK | Replicas can no longer differ, but the check still blames such a service's answers. The mark and its known issue are back. |
| `RoundTripTest`, the wallet's `LedgerTest` | The 500 random values went only through the format of earlier releases, and now go through today's too. The ledger has 10 seeds again, not 3. |
| The audit's wait for an operator | It excused 8 s more even if no partition waited. |
| The audit's `overloaded_node` waited for relief before its faults | That left the harder moment out. It has its old timing, and the new one is `relieved_node`. At 1,000 requests a second, their longest waits were 7.4 and 6.7 s. |
| `RebuildTest.aStaleCopyDoesNotPassForTheLatest` | With no manager left, every partition now waits, so only one case tested its rule. The lone member's case now also runs with a manager left. |
| `UnequalSettingsTest` | An old gap: a replica that went back to its own id window at each opening passed. A new story fails with that, on both stores. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| Stories that now run `recover` or wait for an absent node | **As strict.** `recover` first demands 10 s without an answer, and the same data is demanded after it. The tests of kept tails went with their mechanism, and `WitnessTest` demands that nothing is lost in their place. |
| `Acknowledgements`, `ArchiveCheck`, the model's judge | **Stricter.** A wipe or a write-off excuses no loss. `Prospects` and `ManagerDisks` excuse just the new waits. |
| The model's searches | **Stricter.** Those that must hold have grown. Two rules left the model, and six came, each with a search that must fail. The managers' assumption now also rules out a copied elector. |
| The gateway's tests | **As strict.** Where an error became a close, they demand the exact replies and that no call follows. Four failed connections on three places still show a leak. |
| `HeapOrderTest`, `HeapReplicasTest`, `HeapOnSlowDisksTest` | **Stricter.** They demand exact answers where they allowed an alarm or a stop. A `load` that sorts now shows in the first answer. |
| `SlowCallTest`'s 16 call times, and two upgrades at a time | **Looser, as the product is.** Each still pins its limit. |
| `SameEffects`, `LayoutTest`, `LoadedOrderTest`, `SaveBudgetTest`, `HeldWritesTest`, `FailedKeysTest`, `CopyCheckTest` | Deleted with what they tested. |
| `CodecTest`, `MeaningTest`, `OneAddressTest`, `EvidenceTest`, `HelloTest`, the released clusters and backups | **Stricter.** Marks are gone, and each refusal has a case beside it that must pass. |
| `TlsTest`, and tests side by side | **As strict.** Set-up moved, and no limit or assertion changed. |
| Exploration | One seed in 20 now draws an overload, and about one in 32 only a roll, so as many seeds meet a little fewer storms. Quick refusals leave the percentiles only in a scenario with a time-out. |

These fixes were undone, once each, and their tests failed: the wait for a lost witness, the wait after a rebuild with no manager left, incarnations, going on from what was loaded, dropping a write that cannot be saved, logging a large state, naming the jar that ran a log, an id on every write, telling no unsettled failure, and starting nothing behind one.

Not read: most new tests, and the product's changes beyond excerpts. The model's changes were read in part, and not run.

## Since 041f1554

A model that wrote none of these changes read them, through b6e762a4. It found none that hides a loss or a wrong answer of the inbox. The looser checks all concern
features that are new: messages, and reads of the clock.

### Looser

| Change | Verdict |
|---|---|
| The history's check excuses a write that is dropped for a full backlog | **It was too wide, and is narrowed.** Nothing asked whether a backlog was full. `MessagesOnce` now objects if none of that partition's has ever been. |
| A read that asks the `Clock` is not judged | **Looser.** Its whole answer passes, even a stale one, and its key is not counted as undecided. Such a read used to fail as a misuse, so no service has lost a check. |
| P4 is not demanded of a write in a partition whose backlog has been full, in a run with a fault | **Wider than the rule.** It excuses every write of that partition, at any time in the run. Reads, and the rule that a partition must commit, are still judged. Only services with an outbox are affected. |
| A timer's or message's call that throws is left out of the history | **Looser** for a user's service: the model no longer has to throw the same. For the inbox, the alarm of that drop now fails the run. |
| Outside the emulator, no finding on a service with an outbox is certain | **Looser,** and reported as undecided. A real history does not hold the deliveries. |
| `ReplayRulesTest` lets `Coroutine` use a thread | **Looser, and right.** It runs only while the loop waits, and `ApplicationTest` replays a seed. |
| Exploration | Seeds that end in 92 to 94 now fill disks in place of a storm, and others gain upgrades, zones, events or messages. So an old seed may not stand for its old scenario. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `HintedOrder.explainsAll` accepts a busy key in one pass | **Sound.** It can only accept. Each write is placed within its own time, and each read at its start or at a write before its end. It had no test of its own, so `HintsTest` now holds it against the search on 3,000 histories with a lost, doubled or stale request, with true and false hints. It keeps one instance of the service, so unlike the search it does not test saving and loading. |
| `RecoverTest`'s source that is damaged at the last moment gets more bad blocks and spread writes | **As strict,** though its workload changed after it failed. What failed was its proof that the damage had been met. It runs eight seeds for three. |
| `ManagerEvidenceTest` and `RebuildTroublesTest` keep the old nodes from an empty cluster | **As strict.** A new veto would otherwise act before the guard that each tests. |
| `ReadinessTest`'s new group waits for `awaitsFounders` | **As strict together with** `InitLeftOnTest`, which demands readiness in turn of whole managers, with nodes. |
| `SharedLogTest` tells the idle log of the full disk itself | **As strict together with** `DiskSpaceTest`, which gives no such help. |
| `StoreFaultsTest` and `WorkersTest` list 40 messages for 5 | **As strict.** Five are now cached, and each still asserts that the read hangs. |
| `TakeoverTest`, `LastDiskTest`, `DeadlineTest`, the seeds of timers, the model | **Stricter.** The old cases remain, and marks are gone. |
| `OverloadScenariosTest` and `RestoredManagersTest` | Still marked. Each was changed to keep showing its bug. |
| `Alarms` on failed and put-off calls | **Stricter.** They were always excused. |
| `LookAheadTest`, `ReadAheadTest` | Deleted with what they tested. |
| The rest | Names, arguments and limits that the product has changed. |

The three stories with a new set-up fail when their fixes are undone, as do those of the three moved bugs of timers and of the lost fetch. `checks/planted/guards` runs them all.

Read in turn by someone who did not write them, and found as strict: the narrowed check of backlogs, the [wait for readers of events](bugs/reader-judged-before-its-limit.md), and `RecoverBesideATakeoverTest`, which replaces a marked seed that no longer met its bug. The model's changes were read and not run.

## Since 4871a9af

**Problem.** A test that changes together with its code can hide a regression. So someone who wrote none of the changes since `4871a9af` read the diff of the existing tests, checkers,
scenarios and planted bugs, and compared the names of all test methods before and after. 34 names had gone. The verdicts are model-labelled.

### Weaker, and restored

All of these went with the tests of the RocksDB store, though they say nothing about RocksDB.

| Check that had gone | Now in | Result |
|---|---|---|
| Damage that a merge finds costs only its own partition | `DamageTest` | Holds. |
| A flush that fails is made up for | `DamageTest` | Holds. |
| No file is deleted, wherever its list is cut short (one length was left) | `DamageTest` | Holds. |
| Half of the flipped bits aim at a file's end, and a damaged state answers nothing | `DamageTest` | Holds. |
| An idle store flushes its last change within 21 s | `StoreContractTest` | It takes up to a minute, by design, and the test now says so. The log holds the write meanwhile. |
| The cache keeps what is read, beside a stream of writes | `BlockCacheTest` | **Failed.** Its hash was one product, so evenly spaced blocks shared few sets: 442 misses in 40,000 reads. With a second round there are under 40. The old cache had none, which one with four slots for each block cannot promise. |

### Open bugs that had lost their marks

| Test | Verdict |
|---|---|
| `OverloadScenariosTest`, slow calls | Two causes were fixed, but the symptom remained: seed 3000000796 settled after 4 to 6 s, and after 3.4 to 4.4 s on `4871a9af`. That was [a third cause](bugs/backlog-behind-a-small-share.md), and its test now passes. Seed 3100028695 still takes 1.8 s, and has a mark in `OpenSeedsTest` and a row. |
| `only-whole-copy-hangs` | Hidden, not fixed: 3 of 600 seeds before, and none of 1,500 now. Nine variants of it did not show it either. The known issues say so. |
| `recovered-on-lossy-links` | Unmarked before too. About one seed in 100 fails, so a change of timing can bring one among its 40. The known issues say so. |
| The lossy archive, the full cluster, the two slow disks | Their marks stand. Each now runs enough seeds that timing will not hide it: 7 of 8, 6 of 6, 4 of 24 and 19 of 40 fail. |

### As strict, or gone with their code

| Change | Verdict |
|---|---|
| `StoreContractTest`, `StoreHistoryTest`, `GroupOrderTest`, `WriteBackOfIdsTest`, `SpaceDraw`, `ReleasedClusterTest`, `DenseFailoverTest`, the chat's `kill.toml` | The same assertions or tighter ones. They now run on the emulated disk. |
| `ThrottleTest`, `SweeperTest`, `StoreDirectoriesTest`, `MovedDirectoryTest`, the rest of `CachedRowsTest` and the old `DamageTest`, the store's `StoreFaultsTest`, and cases of `NodeStatesTest`, `ChildArgumentsTest` and `WorkersTest` | Gone with their code. `SpaceTest` and `MigrationTest` have what still applies. |
| The stories in `StoreFaultsTest`, `WorkersTest` and `SlowWorkerTest` | The same limits and seeds. The faults now hit the real store. |
| `RecoverTest` | Three stories are staged anew, with the same assertions. |
| `CallsTest`, `NetworkTest`, `BacklogTest`, the client's `OverloadTest` | They follow the share from bytes to calls. `BacklogTest` now tells the client its share, so it no longer shows how a client does against an older node that only refuses. |
| `MessagesOnce`, `Settling`, `Deployment`, `ModelJudge`, `HintedOrder`, `Checker` | Stricter: fewer excuses for a full backlog, and calls that throw or read the clock are judged. |
| `ArchiveCheck` | Stricter. It skips a comparison only across a trimmed gap, where it used to stop for good. |
| `Alarms` | One more excuse, for a new alarm, and only where a disk has a size. |
| Marks removed in `GoingAloneTest`, `RebuildBesideAnEmptyLearnerTest` and three cases of cuts | Each has a fix. A node still registers only once its store is open, but that now takes one sync. |
| `WatchesTest` | Its reader had come to stop at an empty batch. One that waits reads on again. |
| Planted bugs, the audit | They follow moved lines and renamed files, or add checks. |

### The rebuild's rule for an empty voucher

It [could lose a write](bugs/rebuild-beside-an-empty-learner.md), which is fixed. Of three stories in which only a voucher's proof shows that all disks were restored, one served without the write, and waited with the rule undone.

## Since e2c9c0e7

A model that wrote none of these changes read them, through 84238d03, and another read the later ones, through d64ca409. The verdicts are their reading, except where a run is named.

### Looser, and wrong

| Change | Why | Since then |
|---|---|---|
| `OnceAndInOrder` and `ChainTest` let a write on a new connection pass an expired one | It hid a regression. With the old rule, 2 of the gateway's 20 seeds failed. | **Not fixed.** The old rule is a marked test and a known issue. |
| `StateGuardsTest`'s lossy `load` zeroes a value, where it reset it to 1 | With the earlier one two tests failed, as stored values are overwritten. | **Not fixed.** `checks/bugs/upgrades/upgrade-that-resets-values-erases-them` shows it. |
| A call that is dropped for lost rows counts as refused | Nothing asked whether a sound replica was left. | `LostRows` asks. |
| With `min_copies = 2`, P4 was not owed during a copy | A copy that never ended passed. | It has a time limit. |
| Drawn overloads with all features had no limits | Their seeds used to have them. | They are back, with 15 s more to settle. |
| Two tests of calls that wait for a version lost their `Store` case | Its bad byte now rightly fails a call, but no test took over its timers. | `FailedCallsTest` has both. |
| `RecoverTest`'s damaged source may serve, where it had to wait | It passed with `damaged-source-starts-empty` planted. | A new story is its guard (last table). |
| None, but `TakeoverTest` stopped noticing `wait-begins-anew` | It passed with that planted. | **Partly guarded** (last table). |

### Looser, and right

| Change | Why |
|---|---|
| `SecondFaultTest` allows 2,100 ms, not 900 | The old limit demanded the shortcut that [lost writes](bugs/last-member-skipped-its-backlog.md). It is a recorded cost. |
| An idle partition may wait for a learner's copy | Each request still has its 15 s. |
| `OnceAndInOrder` accepts `LATE`, and `CallingTest` sends its ids in order | The refusal is new. It needs a cause, and the write must not be stored. |
| `IdRanksTest` needs more ids to show a counter | Fewer caused false refusals. |
| `InitLeftOnTest` starts nodes together, `RebuildTroublesTest` wipes a removed one, `OutdatedKnowledgeTest` accepts its clocks | The old steps are now refused on purpose, which other tests demand. |
| `ArchiveCheck` and the readers of events excuse what a recovery gave up, or what came after the workload | On the whole they judge more, as a recovery used to excuse everything. |
| `given-up-state-returns` removes two guards | There are two now. |

### As strict or stricter, and later changes

| Change | Verdict |
|---|---|
| Recoveries, messages, timers, alarms, halts and refusals for space in the checkers | **Stricter.** Excuses are by entry, partition or disk, and rows are compared. A recovery that revives a given-up history is still not explored. |
| `TimersTest`'s lone partition, `OwnServiceTest`, `HelloTest`, `LineageTest`, `KeyJobTest`, `CodecTest`, `ClusterTest` | **As strict.** Each demands the new behaviour in place of the old. |
| Two flipped bits for one, more ballast, and a write that makes a stand-in | **As strict.** They reach the same state as before. |
| Drawn scenarios come from files | **As strict.** All 26 were compared with what e2c9c0e7 draws, and are equal. |
| `OpenSeedsTest`, `SlowMachineTest`, the audit | **Stricter.** They run more seeds or episodes, and a mark excuses only its own symptom. Two of their tests were loosened later (below). |
| `SlowDisksTest` looks after 65 s, not 185 | Stricter on the replacement, and shorter on retries. It passed with 185 s too. |
| Three scripts of `recover` no longer want the stand-in among the backups, and three of clocks are staged anew | **As strict.** No verdict was loosened. |
| `CompilerPriorityTest`, and the log's witnesses | Deleted with what they tested. |
| Later: in `SlowMachineTest`'s lost zone, `BusyFleet` allows the slow node's partitions 4 s, not 1 | **Looser, and right.** The wait for a copy is a [recorded cost](bugs/last-member-skipped-its-backlog.md). The others keep 1 s, and each partition must now have two sound holders within 1 s. The 3 s are flat: they also go to a partition that is whole again before the loss, or whose copy ends sooner. |
| Later: `OpenSeedsTest`'s overload is marked as expected to fail | **Looser, and not fixed.** The test was right, and [no fix was tried](bugs/overload-ends-a-little-late.md). It is a known issue, and the mark is narrow: limit, workload and the first ten seeds stay, and 1.5 s, four misses in ten or any other violation still fail. |
| Later: `damaged-source-starts-empty` is guarded by a new story of `RecoverTest` | **Stricter.** The planted bug is the same, the source must wait, and the old story stays. |
| Later: `wait-begins-anew` also removes the wait that the managers hand back | **Looser.** It is fair, as two ways now carry the wait, but its guard still misses the loss of the node's own memory alone. |
| Later: the planted `stand-in-on-trial`, and new tests in `StandbyClaimsTest` and `MemoryBudgetTest` | **Stricter.** They only add. |
| Later: 13 more scripts are in `checks/bugs/open` | **Open bugs.** No existing script changed, and each is a known issue. `cramped-disk-refuses-deletes` is a regression, and the promise that it quotes was weakened, which is no fix. |

Of 23 planted bugs that had moved or whose stories were near a change, 20 failed their guards. Two are above, and the story of `segment-skipped-for-salt` has been mended. Tests that were only added were mostly not read.

## Since 57424061

Judged by reading, up to b67fd571. Nothing was run.

| Change | Verdict |
|---|---|
| `anOverloadWithAllFeaturesMovesNoRole` runs 6 timings, not up to 150 | **Against the rule.** Its mark is gone and it has 1 s to settle, not 16, but a failing test lost 144 seeds to save time. Six miss a failure of one in three 9% of the time, and one in thirty mostly. The three tests that stood beside it kept 150. It has since got all 150 back, and they pass. |
| The plant `restored-voucher-counts-as-blank` also undoes the doubt of a minority | **Enlarged, and not read by a second person.** That newer rule makes its guard wait too, so the plant alone no longer showed. The guard is unchanged. |
| Slow calls go to seeds that end in 84 to 99, and not by dice | **Against the rule.** Seed 53 of `ExplorationTest` broke P4, and its workload was changed, so none of that test's seeds has slow calls. The draw was new, so no older coverage is lost. The scenario is marked in `OpenScenariosTest`, and [not fixed](bugs/checks-never-met-unusual-nodes.md). |
| `RebuildTest` expects `recover` after two managers are wiped and all nodes reboot | **Looser, as a [recorded cost](bugs/last-manager-missed-a-recovery.md).** It demands the wait, and the same data. |
| Two stories of `StandInTest` wait 7.9 s, not 2.9 | **Looser, as a [recorded cost](two-copies-or-15-seconds.md).** Writes stop for 5 s more. The assertions stay. |
| The check for storms leaves out the ballast of the archiver's finished copies | **Looser for the archiver, as [recorded](bugs/storm-check-counts-the-archivers-copies.md).** That loop is the harness's own, and the nodes' copies still count. The allowance went from 4 to 7 events after a seed still failed, but 7 is the least measured. It has no cap, so a bug that keeps the archiver copying may no longer show as a storm. |
| Six stories have about 1.1 GB more ballast | **As strict.** The copy must outlast the longer wait to reach the same state. |
| `AcceptedLosses` after a second recovery | **As strict.** The [checker was wrong](bugs/checker-misjudges-a-second-recovery.md), and two existing rules now last through a second fork. Reviving a given-up history is still not explored. |
| `RecoverTest`'s damaged source may refuse | **As strict.** It could already give no answer. Status must name the cause, and an empty inbox still fails. |
| `DamagedRowsTest` deletes the parity, and `DamageTest` skips empty files | **As strict.** The damage stays, as before. The marked story passes with parity, and stays marked without. |
| `aBusyClusterOnLossyLinksServesInTimeAfterLosingDisks` | **As strict.** A looser form was withdrawn. It can still fail. |
| The audit allows `--post` beside `--loss`; removed nodes may halt; one replica is not rolled | **As strict.** Each excuse is for a kind of run that is new. Rolls are promised only for two replicas. |
| The model saves and loads as a node does; planted bugs follow moved code; the senders' optional arguments; changed signatures and shared set-up | **As strict.** They ask the same questions. |
| `HeapOrderTest`'s sorting `load`, and `StateGuardsTest`'s lossy one | **Stricter.** The first demanded the bug. The second has its harder case back. |
| `OneTimeTest`'s split clocks, and a script's clock that is two days slow, not 30 s | **Stricter.** Four errors for one, and no wait, skip or early removal. The script no longer tries a small error. |
| `OnceAndInOrder`, drawn overloads, true time for timers and events, `TrueOrder`, `GoingAloneTest`, `SaturationTest` | **Stricter.** Two excuses are gone, more is compared, 15 s became 12, and one seed ten. The gateway's deleted search is now a rule for every seed. |
| Marks name their failure, and known issues name methods | **Stricter.** Most took any failed assertion. |
| Marks are gone from `OpenFindsTest`, `OpenSeedsTest`, `ArchiveTest`, `DiskSpaceTest` and `RebuildMemoryTest` | **Stricter.** Limits and seeds stay. `aRecoveredPartitionGoesOnBesideItsPausedPrimary` passes as its copy ends sooner, and the [checker's mistake](bugs/only-whole-copy-deposed-for-its-cuts.md) behind it remains. |
| 18 scripts left `checks/bugs/open`, and 14 joined | **Stricter** for the 18, whose own files did not change. The 14 are open bugs. |
| All other changes | **Stricter.** They add cases, faults, draws or a model. About a quarter of the seeds draw another scenario. |

## Since 8430bd27

Judged by reading, up to 552e81ba. Nothing was run.

| Change | Verdict |
|---|---|
| `aBusyClusterOnLossyLinksServesInTimeAfterLosingDisks` accepts a wait of over 15 s if 4 MB were saved meanwhile (read as a patch) | **Against the rule.** Its 40 seeds passed on 8430bd27, and misses among 200 others have since gone from 4 to 8. The 4 MB sit just under the failing runs, at two thirds of [what the link carries](slow-hardware.md#lost-packets). Bytes are counted for the whole cluster, and an excused wait has no limit. The patch never landed. |
| `UpgradeTableTest` was overwritten by a new test of that name | **Looser, and not declared.** No node starts with a refused change any more, and three calls replace a steady load. It gains three refused changes. |
| P4 is not owed beside a damaged log that went further than any other | **A new excuse, added after seed 5510243 failed.** The [wait is old](bugs/damaged-logs-stop-an-intact-copy.md), and was excused while such a voter counted as lost. A story demands it. But it goes by any damage on the node, and not by a cut in that log. |
| P4 with `min_copies = 2` allows a copy more time under loss or slow syncs | **Looser, after two seeds failed.** The [old allowance](bugs/copies-blamed-for-their-links.md) asked more than TCP gives, and the wait is by design. But it takes the worst fault on any node, even one with no part in the copy. Seed 9900004886's scenario still fails, and no test names it. |
| `recover` owes nothing of a node whose connection to the leader is backing off | **Looser, after a seed failed, and right.** Such a node is named as silent. It also excuses one that another connection could reach. |
| `Salvage` distrusts an unsynced reset, and builds on no state that applied given-up writes | **Looser, and right.** It demanded states that no disk had. |
| Two rebuild stories wipe two of four managers, not of three | **Looser: the workload was changed to pass,** as a [recorded cost](bugs/rebuild-revives-a-history-beside-a-cut-member.md). The old runs now need `recover`, and neither was kept to show that it brings their data back. |
| The emulator caps segments at 2,000 bytes, and the marked story of jumbo frames passes | **The story proves nothing now,** as its fault can drop no packet. The model follows the runtime, and only the script `fleet/path-drops-jumbo-frames` guards the fix. |
| `FeedOffersTest` replaces `HandoutTest` | **Stricter on timings, looser on the contract.** It checks the events got in 2,187 stories for ten ways to wait. For three other ways it expects the feed to fail. |
| A user's history check calls more keys undecided, and some right by guessed deliveries | **Looser, and right,** as marked tests asked. But any read of a clock inside the JDK now leaves a wrong key undecided, even if it leaves no trace. |
| `ReplayRulesTest` lets three classes look into a service's objects | **Looser.** A new rule limits their use of `Date` and `IdentityHashMap`, but not of atomics. |
| `ArchiveCheck` notes the first entry after a copy | **No effect.** Nothing reads the note, so the [mistake](bugs/archive-check-ignores-a-gap.md) remains. The excuse that was meant would be right. |
| Ballast meets the disk in blocks of 512 KB, and six classes get slower disks | **A kinder model, and right,** as real state does so. The better waits are the model's doing. The stories are as strict. |
| `RecoverTest`'s stand-in has 3 GB, not 700 MB, and 45 s more | **As strict** on the data. The copy must outlast the new wait. |
| A held-up rebuild repeats its own order; `FailedReadsTest` grants leave; `MeaningTest` vouches; the gateway's stub remembers results | **As strict.** Marked tests pass with another set-up, but the fixes need it, and the first three assert more. An upgrade with unrecorded codecs now takes an operator's word. |
| `StateGuardsTest`'s clock is a method; `KeyQueueTest`'s bound is left to `ChainedReadsTest`; seeds run side by side; planted bugs follow moved code | **As strict.** Values, limits and seeds stay. |
| A given-up entry no longer counts towards a copy's state | **Right.** It mends a [known mistake](bugs/only-whole-copy-deposed-for-its-cuts.md), with no test of its own. |
| All other changes | **Stricter.** They remove marks, or add cases and an alarm that nothing excuses. One alarm may now be explained by the harm of the node that it names, which is right. |

### Undone since

| Easing | Now |
|---|---|
| `UpgradeTableTest` | The old one is back unchanged, as `UpgradeTableUnderLoadTest`. |
| P4 beside a damaged log | Only a cut that a start found in that partition's log is an excuse. |
| The allowance with `min_copies = 2` | Only faults of the primary and its best learner count. Seed 9900004886's scenario is a marked test. |
| A connection that is backing off | It excuses a node only while no other between the two flows. |
| The two rebuild stories | The runs with two of three managers are back, and `recover` must return their data. |
| The story of jumbo frames | It fails with `jumbo-frames-sent` planted. |
| `ReplayRulesTest` | The three classes may only make and read two kinds of atomics. |
| `ArchiveCheck` | It reads its note. |
| A new version restarted the clock of a voucher that is kept | Each voucher and ended boot has its own clock. |

## Since 23b0fe58

Judged by reading, up to 8f6eabac, with the three commits between 552e81ba and that review. The runs were made on 7361702e.

| Change | Verdict |
|---|---|
| The planted `kept-writes-overlooked` is deleted (595ea0a9) | **Against the rule, and not declared.** It still applies, and in a run with it its guard passed. Nothing replaces it, no reason is given, and the note that exploration missed it went too. |
| `aBusyClusterOnLossyLinksServesInTimeAfterLosingDisks` is marked as expected to fail | **Looser, and [not fixed](bugs/copies-delay-a-backlog-on-lossy-links.md).** In a run, one of its 40 seeds missed (940017974), so the old test fails. The mark is allowed: fixes were tried, it is a known issue, and the 15 s, workload and seeds stay. But it accepts three misses of any length, so a return to 4% would pass in nine builds of ten. |
| `aSlowStandInServesInTimeJustAfterARecovery` tries up to 940 more seeds until one fails | **As strict.** Its 60 seeds stay. It was changed as they all passed, which fails a marked test, but the bug is still there. |
| `BadSectorTest` and `FailedReadsTest` no longer demand that a node gets over an unreadable end of its log | **Looser on availability, stricter on data.** They demanded a fix that [lost writes and was undone](bugs/passing-read-error-erases-a-sound-disk.md). The story and a script now restart the stopped node, and a test and a script are marked again. The script for that fix's endless wait went with it. |
| `store/bulk-load-fills-disks-for-good` joins `checks/bugs/open` | **Looser, and [no fix was tried](bugs/bulk-load-fills-disks-for-good.md).** It failed on busy cores. The script is unchanged and a known issue, but only unit tests now guard its three mended causes. |
| `KitVerdictsTest`'s overreaching service catches the store's refusal | **Looser, and changed to pass,** as such a write is now [dropped on purpose](bugs/refused-value-commits-half-a-write.md). Model and node must still refuse alike. The kit's verdict on the old service lost its test. |
| `ArchiveCheck` lets an archive change history at a copy | **Looser, and right,** as the last review asked. A new test shows that a join without a copy still fails. |
| `EmulatedBackup` restores with the terms' ends, and checks the marks' format on a second read | **As strict.** The rig demanded level 1's format at level 2. In a run its 16 seeds passed, and its two planted bugs failed 2 and 16 of them, on the data. Rows for level 1 are now only read there, and not restored. |
| `LargeReplicaTest` loses its test of a larger reserve | Deleted with that reserve, which was [undone](bugs/large-replica-cannot-shrink.md). |
| `log-never-syncs`, `skip-best-log` and `standby-keeps-old-rows` follow moved code | **As strict.** They plant the same bugs, and were not run. |
| `SlowCallTest` drains a semaphore; `CodecTest` expects a renamed error; steps move into shared methods; emulated segments take their limit from the runtime's rule | **As strict.** Assertions and limits stay. |
| `recover-beside-a-stand-in` has 100 MB and a slow link, not 3 GB | **Stricter.** Its planted bug [shows in 28 seeds of 100](planted-bugs-of-recover.md), not 4 of 82. |
| The check for storms leaves out 3 events for a piece of ballast, not 7 | **Stricter.** |
| Three new scripts in `checks/bugs/open`, a case in `checks/audit/known-issues`, and new marked tests | **Open bugs.** None of them replaces a passing test. |
| All other changes | **Stricter.** They remove a mark, or add cases and a check of `status`. `DamagedWitnessTest` keeps its two cases and gains two. |

### Were the easings undone?

Yes: all nine rows of [Undone since](#undone-since) are true. `UpgradeTableUnderLoadTest` differs from the old test only in its name and comment.
In a run, the story of jumbo frames passed, and failed with `jumbo-frames-sent` planted. The rest were read.

The three excuses, for a damaged log, a slow copy and a connection that backs off, are narrower but remain. The row on `ArchiveCheck` turns an excuse on.
Two easings are not in that table, and stand: `FeedOffersTest` still expects the feed to fail for three ways to wait, and a read of a clock inside the JDK still leaves a wrong key undecided.

## Since 3f522fce

| Change | Verdict |
|---|---|
| `aNewVersionWhoseSaveEmptiesTheStateErasesNothing` expects the key's write to be kept, where it expected a refusal | Such a `save` [now does no harm](bugs/draining-save-erases-the-state.md). The test still demands every stored note, under both versions. |
| `aLoopChangesTheVersionOfTwoPartitionsAtATime` counts four instances for a partition, where it counted two | The same fix loads each state once more. The bound is still two partitions at a time. |
| `StatusAudit` passes over a partition whose working primary has a fresh offer to go on alone | The audit was [wrong](bugs/status-misses-some-waits.md): such a partition waits only for a write. |
| The checkers do not count a state that a `recover` gave up, though its node has applied it again at a restart | They were [wrong](bugs/checker-counts-a-given-up-state.md), and already did so without a restart. |

## The race of a give-up and a switch

`GiveUpRaceTest` sent a switch's seals by hand, which passes over the step that now orders the two. It runs both kinds of `promote` there instead, and keeps its assertion. `DischargeTest` covers the other orders. This note is by the change's author.

## A review of the changes since 3f522fce

Judged by reading, up to c17a9a22, by one that wrote none of them. Nothing was run.

| Change | Verdict |
|---|---|
| `OpenSeedsTest` tries 10 timings of the early timer, not 200 (a78f6f5a) | **Looser, against the rule, and not declared.** The old note said that even 200 may miss the bug. `ClusterTimeTest` guards the three known causes, but not the whole run. The 200 should come back. |
| `StatusAudit.awaitsOnlyAWrite`, by which `statusNamesEveryWaitForAnOperator` lost its mark | **Looser: an excuse wider than its reason.** An idle partition that can go on alone needs no operator. But the audit takes the managers' offer as proof, and so also skips a working primary that cannot take it and has nobody to give way to. It should send a write, and excuse the partition only if that commits. |
| `Copies.givenUpTerm` | **Looser on the 15 s, and right.** A state of a history that was given up cannot lead. It touches only copies that a `recover` gave up, until they log in the new term, and makes the check of retention stricter. It would also forget a new full copy that comes just before such a log's reset, until the next entry is applied. |
| `GiveUpRaceTest` runs `promote` where it sent seals by hand, and loses its mark | **As strict, with `DischargeTest`,** which runs the real race and has a plant. The assertion stays, and two refusals and a later switch are added. Seals that skip the managers, as those of a tool from before the fix do, are no longer tried. |
| `ChangingSaveTest` expects a draining version's write to be kept, not refused | **As strict.** It demands the old note and the new one under both versions. The other cases are new, and the other tests that left `StateGuardsTest` only moved. `ModelInstance` follows the node's new rule. |
| `HeapMendingTest` allows 8 instances at once, not 4 | **As strict.** The fix adds two loads to a partition's two, so that is still two partitions. The least total doubled too. |
| `ProofsTest` expects the first boot and the last seven | **As strict.** It still names all eight, and a crash loop is added. |
| The checker keeps its hints for writes that ran again (040a80a9) | **As strict.** A hint only narrows a request's own time, and the model must still explain every answer. The plant that came back with it, `kept-writes-overlooked`, has no guard. |
| `half-a-pair-is-mended-by-a-migration` replaces a tester's `heap-half-surrogate-unsavable` | **As strict.** The old second version changes stored values, for which the manual demands `@Migrates`. The first must still save half a pair. The message, faults, waits and demands stay, and the post's answer is checked. Neither reads the preview back. |
| The guard of `standby-opens-before-its-last-writes` | **Unchanged.** The plant still applies. A switch now waits for one more commit, in which the standby can catch up, so the guard may miss it. |
| One recorder serves three rigs; the callers' rig gains TLS; `StubCluster` gains events; helpers move | **As strict.** No assertion or limit changes. |
| Two new scripts join `checks/bugs/open` | **Open bugs.** Neither replaces a passing test. |
| `DamagedRowsTest`, `DetoursTest` and all other changes | **Stricter.** They add cases or checks, or remove marks. The log's limit of 300,000 bytes stays, and two scripts leave `checks/bugs/open` unchanged. |

## A review of the changes since 0.6

Judged by reading the differences, up to 3b826f8c, by one that wrote none of them. It covers the renaming, the gateway, `save` and `load`, stopped calls and the standby's clocks. Only what it mended was run.

### Looser, and mended

| Change | Verdict |
|---|---|
| `CurrentBatchTest` replaced `FeedOffersTest` | The three ways of waiting that used to drop a batch, one of them marked, had no successor. They are now among its ways, and pass. |
| `switch-after-a-joint-upgrade-erases-values` and `restore-or-switch-turns-off-the-check-of-load` force a switch if the planned one is refused | A `promote` that failed for any other reason left the standby closed, where nothing can be erased. Both now demand the refusal. |
| `LossyLoadTest.norDoesOneThatMeansNoHarmAndItsStateCanStillBeRead` | It did not ask that the dropped write be absent. It does now, but for the version whose `load` adds the same note. |

### Looser, because a promise is narrower

| Change | Verdict |
|---|---|
| `OnceAndInOrder` no longer forbids a write behind an expired one, unless it names its predecessor. The cases by date left `WriteOrderTest`, with `IdRanksTest` and `KeyDatesTest`. | **Right.** They tested the guess by dates, which is deleted, and a write that states no order is now refused. A refusal needs a better reason than before, and `libraries-keep-the-order` allows none. |
| The scripts' rigs start gateways with `--allow-unordered-writes` | **Right, but** few real-process scripts now meet the default. `GatewayRestartTest` and the emulated gateway do. |
| `HarmfulCallTest` lost its two tests of a static cache that fills the heap | **A weaker promise,** with an upgrade step. Nothing empties such a cache now. |
| Tests that a listed hash table, a noted time or a filled field passes now expect a dropped write | **Right for the exact rule.** A service that 0.6 excused has its writes dropped, which `roll-drops-writes-of-a-service-that-was-excused` covers. Every lossy version keeps its assertion. `lossy-load-erases-a-text-that-notes-the-time` keeps its faulty version. |
| `half-close-under-tls-loses-replies` accepts a reset, and left the open list | **Right, and no fix.** The manual of 0.6 already said so. The script adds that repeats are stored once and in order. |
| `WatchdogTest.callsThatWaitForAStaticInitialiserEndNoNodeWhileItRuns` waits 170 ticks, not 120 | **Right.** A call now has its whole second after an initialiser, as the manual says. This test does not show that it gets it. |
| `largest-calls-end-small-nodes` changed 8 MiB where it had changed 16, after the limit was lowered | **Not right.** The test was not wrong. It has its workload again, and is open. The new run is a script of its own. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| The renaming and the split of packages | The Java and resources of the tests have the same numbers, and as many assertions and marks. The lists of released layouts differ only in names. |
| `FeatureLevelTest`, `XreadTest`, `RepliesTest`, `ChainTest`, `GatewayRestartTest`, `MessagesTest` | The same demands in the new words, or more. One mark is gone. |
| `ReloadingServiceTest`, `LeashedLoaderTest`, `bad-method-restarts-nodes-for-ever` | Calls go through a real worker, and one call fewer may be lost. The script needs another initialiser that runs only once, since an MBean now can be registered again. |
| `WithdrawnMethodTest` lost seven tests, and `InheritedVersionsTest` one | They tested which versions were exempt from the check. None is now, and the last had become a duplicate. |
| `StandbyClaimsTest` expects paused timers where it expected a warning, and a cursor without a gap where it expected a wait | Each tests the harm itself. `TwoRegions.force` never pauses timers, so only `PausedTimersTest` covers the command's own choice. |

## A review of the changes for the log keepers

Judged by reading 42e7dbce and 4643b5b8, by one that wrote neither. The only later change to the tests of `save` and `load` adds a case to `CheckServiceTest`.

| Change | Verdict |
|---|---|
| `StandInsInTurnTest.recoverKeepsTheLogOfOneThatWasDropped` moved to level 2 | **Looser, and mended.** Nothing ran that story at level 3. It now runs at both, and at 3 demands the third write too, with no operator. |
| `writingAManagerOffEndsNoWaitForANode`, `aColdImageIsNotBelievedThough…` and both `aWitnessIsHeard…` moved to level 2 | **Looser, because a promise is narrower,** and declared. At level 3 those stories end in `recover`, and only `afterImagesOfAllManagersRecoverKeepsEveryWrite` follows them there. |
| Four other stories moved to level 2 | **Right.** Each needs a partition with one member, which level 3 has only in a cluster of one machine. |
| `alone()` and `TAKEN` became `restsOnOneNode` or `hasLogKeeper`, and the warning has new words | **As strict.** Each denial covers both states, each demand names the keeper, and no limit changes. |
| `stand-in-without-the-state` and two tests in `StandInTest` replace an open script and a marked test | **Narrower, and right.** The old ones demanded a write whose older state was on no disk. The new ones demand every write where a copy is left, and a named loss where none is. |
| `GivenUpTest` and `recover-erases-a-sound-history` also take the kept log away. `RebuildTest` wipes only nodes. | **As strict.** There would otherwise be nothing to give up. |
| `TwoMachines`, `Retention`, `Copies` | **Stricter,** but for a keeper's release at two copies, which is the rule. `TwoMachines` skips the wait of a configuration without a primary, which commits nothing. `Retention.onReset` watches only keepers, so it missed [a node's reset](bugs/returning-stand-in-erases-its-log.md). |
| `BackInTime.awaitsTheCopyOfAFormer` | **A new excuse,** for a keeper that stays while a former copies. The manual said that any node replaces it, and now says otherwise. Writes can be refused during that copy, if the keeper is full. |
| `DiskHarms` spares a keeper's disk as it does a node's. `Alarms` lets a manager report damage. | **As strict.** Both apply the nodes' rules. |

Since the last node keeps its whole log, three stories first leave its disk short of room, so that it still trims: `theCopyTakesThePlaceOfWhatWasShelvedEachTime`, `oneWhoseLogHasMovedOnSetsItsStateAside` and `aFormerThatIsStillCopyingLosesNoWriteEither`. They are [judged below](#a-review-of-the-changes-for-streams-and-whole-logs).

## The checkers that consumer groups and erasure changed

Judged by reading, by one that wrote neither.

| Change | Verdict |
|---|---|
| `TokenConsumers` compares with the new cluster's stored events, after seed 26 of `MovingDataTest` | **Right where a write can be given up,** since its retry emits anew. **Too loose elsewhere:** it let a token come under a second id in a planned switch too. That is forbidden again, unless the group was lost or told of a loss. |
| `Alarms` counts both alarms about a group as explained | **No earlier alarm is excused, but these two are not judged.** `GroupDeliveries` checks the expiries that consumers are told of, and not that an alarm had a cause, or that a set-aside event had failed. `ConsumerGroupsTest` has exact counts. |
| `EventsInOrder` lets readers pass over a key's events, and call its cursor lost, once an entry has deleted the key's head | **Right, with a gap.** Only erasure deletes a head, so the excuse is new to runs that erase. But it takes the entry's word, and `ErasedForGood` does not ask that other keys keep their rows. `ErasureTest.allThatTheKeyOwnsGoesAndNothingElse` does. |
| `EventReaders` accepts a feed that ends before its goal, or a cursor beyond its last event | **Right.** Every event in between must have been erased. |
| `EventReaders` demands no expiry in a partition whose group is behind | **Right.** The manual promises that those events stay, and `Settling` demands that the group catches up. |

## A review of the changes for streams and whole logs

Judged by reading the differences since 52970d7f that the last two sections leave out, by one that wrote none of them. Only what it mended and three guards were run.

| Change | Verdict |
|---|---|
| `GivenUpTest.oneWhoseLogHasMovedOn…` and `LogKeeperTest.aFormerThatIsStillCopying…` leave the disk short of room | **Narrower, and mended.** They need that to reach a trimmed log, but their old workloads, which are now the ordinary case, ran nowhere. Each runs again as a story of its own. The second demands every write with no operator. |
| `ShelvedStateTest.theCopyTakesThePlace…` does the same | **As strict.** It counts copies, and with room there is none. |
| The guard of `former-reset-too-early` is a new story with a trimmed log. That of `given-up-state-returns` runs at levels 2 and 3. | **Stricter.** Both old stories stay as they were, but no longer met these bugs. Both guards fail with their plants. |
| The guard of `group-not-told-of-a-recovery` is another story | **As strict.** The plant is the same, the new story fails with it, and the old one stays. |
| `TokenConsumers` forbids a second id in a planned switch | **Stricter.** It only adds an assertion. |
| `GroupDeliveries` forgets an untold loss only when a group is created at `OLDEST` | **Stricter:** every start but `AGAIN` did that. The excuse that is left covers [an open bug](bugs/switch-hides-a-recovery-from-a-group.md), so exploration cannot find it. Two marked stories show it. |
| `Checkers`, `Configurations`, `OnePrimary`, `RowAudit` and `RecoveryOperator` know streams | **As strict without streams,** where each partition is its own head. With them, one excused loss excuses the whole stream, and after a recovery a partition's own history is held only to what was salvageable. The stream's is held to the dry run. No plant shows that these checks work with streams: the only one was not noticed, and was deleted. |
| `StreamStateTest.aSectionThatDoesNotFollowItsPartitionIsDamage` is gone | **Right.** Such a section now stops only its partition. `BehindPartitionsTest.aPartitionOfAnotherHistoryIsCopiedAlone…` demands that, and an exact repair. |
| `Seeds.inOrder` runs marked tests' seeds several at a time | **As strict.** The seeds, their order and the assertions stay. What a run throws comes wrapped, so no mark excuses it. |
| The marked `anArchiveKeepsUpOverLinks…` starts at another timing, and tries 100 and not 10 | **Right.** It keeps an open bug in sight. The first ten timings, which pass, no longer run. |
| `ClusterStateTest.aLogOfAnotherFormatIsRefused` offers format 5 | **As strict.** That is the first unknown one. |
| `DecisionsTest`, `DamagedRowsTest`, `WatchdogTest`, `StandInsInTurnTest`, `released-records.txt`, the plant `unknown-copy-deleted` | **As strict.** Names change, helpers are shared, and cases are added. |

## A review of the changes for pieces, regrouping and one rule for primaries

Judged by reading the differences since f0b6ed9af, by one that wrote none of them. Only what it mended and the three floods were run.

### Looser

| Change | Verdict |
|---|---|
| The saved floods of one key (198, 4200300697, 4200300698) demand `under_replicated_s = 0` in place of `reconfigurations = 0` | **Looser, and changed after they failed.** Moving other partitions off a flooded node is now wanted, and no member may be given up. At first nothing bounded the moves, and the runs made 4, 116 and 156 changes. Now each primary of that node may leave and return once: 12, 240 and 300 changes. |
| `OverloadDraw` forbids reconfigurations only under even load on 60 or more lone partitions | **Looser.** The other overloads, and all with streams, allow four for each partition. Even ones with timers and messages had lost their limit too, and have it back. |
| `SaturationTest`'s two machines that kept their roles may now hand primaries over | **Looser about roles, and a real trade.** They must stay members and regain their share. The first gains limits on waits, which it had none of, but its longest wait rose from 208 ms to 490–830 ms and the limit is 1 s. |
| `SlowMachineTest`'s slow node may regain primaries in a lull | **Looser.** Load that returned used to meet no slow primary. A new test gives it the 1 s of the first slowness. |
| `LoadBalanceTest.aPassingSkewMovesNothing` became two tests | **Looser, as the rule is.** A skew of 45 s moved nothing. Now one of 20 s copies nothing, and one that keeps no call waiting moves nothing. |
| `DamagedStreamsTest.requestIdsThatTheLastMemberHasLost…` flips a file's first block, and not its end | **Narrower, as the promise is.** The end is now a root that a shard shares, and without parity its loss stops all of that shard. The new flip hits request ids as the old one did, and `resume` is checked too. |
| The mark of `OpenSeedsTest.copiesLeaveTheLogsOfNearlyFullNodesRoom` excuses a second message of P4 | **Wider.** One timing was traced to the same full disk. Another cause of that message would now go unseen in these timings. |
| `GroupConsumers` owes a group nothing while its home is down and no serving partition has its row | **Looser, and right:** no consumer can learn of the group then. |
| `TokenConsumers` lets an early event come twice where streams were regrouped | **Looser only in new seeds.** Delivery is at least once, and the count may not grow after the first five seconds. |
| `StoreHistoryTest` lets a call end unanswered once damage is told | **Slightly looser, and right.** Damage without a flipped bit still fails. All histories now take rare branches, so seeds 1 to 24 are other histories than before. |
| `ShelvedStateTest.theCopyTakesThePlace…` moved to level 2 | **Narrower, and mended.** Level 3, whose copies differ, was left out. It now runs there too, with three nodes. |
| The emulator's searches of disks for erased bytes are unchanged, though stores and backups now compress | **Blind to compressed blocks.** `EraseTest` had the same gap, and now searches every zstd frame of real files. |
| The upgrade scripts' nodes start with `--skip-state-check` | **As strict for what they test,** the check of each write. They no longer run the default start, which `CheckServiceTest` covers. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `LogKeeperTest.aFormerThatIsStillCopying…` and `RepairTest.alsoIfThePrimarysLogIsDamaged` damage the log where they filled the disk | **As strict.** A last node no longer trims, and the assertions stay. The first still waits for a shelved state, and the second still guards its plant. |
| `SharedLogTest.oneThatKeepsAll…` demands no trim | **Stricter.** |
| `StandInsInTurnTest.alsoIfTheLastNodeIsShortOfRoom` writes until one is refused | **Stricter about loss:** the mark is gone and the checkers stay on. Writes may now be refused, which is the fix, and a new test demands that they go on afterwards. |
| Marks are gone from `ConsumersAfterARecoveryTest` and `BalanceByWaitTest.norAtTheirPeak`, and two scripts from `checks/bugs/open`. `LargeReplicaTest`'s mark names less. | **Stricter.** |
| `OpenSeedsTest.anOverloadBesideAPowerLoss…` loses its mark. `ReplicaTest`'s stub answers one more method. | **Stricter, and as strict.** No assertion changed. |
| `PlacementTest` loses `twoHotPartitionsStopSharingAPrimary` and one demand for even primaries | **As strict.** `LoadBalanceTest` and `BalanceByWaitTest.aGrownFleetEvensOutItsPrimaries` demand the same of emulated nodes, with the same 10%. |
| The rest of `LoadBalanceTest` has calls of 10 ms at a tenth of the rates | **As strict,** with limits scaled alike. The lone hot partition takes 90% of its node, so one that overloads its node is left to the floods above. |
| `BalanceByWaitTest.hotKeys…` has no run without the rule | **As strict,** but it no longer shows that the keys begin on one node. |
| `DamageTest.aDamagedStateThatIsErasedIsSetAside` expects only the files that were live | **Right.** A power loss may bring back deleted files, and still none may be left. |
| `SpaceTest` stores random bytes, and counts tiers. `GroupRootsTest` empties the cache of rows. `KeyStateTest` caches a state of 3,000 bytes. | **As strict.** Zeros would compress away, cached rows would hide the notes, and a new test covers small states. |
| Stories, saved scenarios, `EarlyVerdictTest` and `SecondFaultTest` name the memory store | **The same runs as before.** Other scenarios now run on the disk store with the same limits, and no longer on the memory store. |
| The checkers know a log by its slot | **As strict without regrouping.** With it, a stream inherits its parents' excused losses, and one is excused if restored managers override a stream that had committed nothing of its own. Overloads are not explored beside regrouping. |
| `EventsInOrder` counts only erasures of the present history. `GroupDeliveries` no longer excuses a group that is created anew. | **Right, and stricter.** |
| `ArchiveCheck` counts a stream's entry once it is committed and applied. `SavedState` skips the request ids of a state at index 0. | **Right.** Rows are still compared. |
| `OperatedStreamsTest.readersOfLogsAreRefused` is gone. `IdleOptionsTest` no longer refuses `s3://`. | **Right.** Both are features now, with tests of their own. |
| `checks/planted/run` lets a bug name its first seed | **As strict.** The number of seeds stays. |
| `MovingDataTest`, `ArchiveTest`, the stories of two regions, `HotKeyTest`, `TracedPositionTest`, `FailoverWarmUpTest`, `ReleasedMessagesTest`, `MergeRuleTest`, `BlocksReadTest` | **As strict.** Signatures change, helpers are shared, and cases are added. |

## The wait for a steady status

`TwoRegions.steadyStatus` withholds the rare branch "streams are regrouped for no reason" while it waits, since it [demanded quiet of a disturbance that never ends](bugs/waiting-for-quiet-under-forced-regroupings.md). Its 20 tries of three seconds, the seeds and the assertions stay, and any change that the cluster makes of its own accord still fails it. The branch is still drawn for, so a world that does not take it runs as before. No forced regrouping begins during the wait any more; they go on before and after it.

A second reader judged it as strict for the product: only a disturbance of the emulator's own is held back, and only during that wait.

## A review of the changes for differences, cold keys and several services

Judged by reading the differences since 6f0844fc2, by one that wrote none of them, and the later changes to tests that were added since. Only seed 202704010787, with both workloads, and the roll were run.

### Looser

| Change | Verdict |
|---|---|
| `SharedCluster` relayed fewer messages after seed 202704010787 passed its 2,000,000 events | **A lighter workload after a failure, and restored.** Its reason was that the services fed each other without end. But a relayed message causes 0.28 further ones, and with a larger budget the old run ends after 2,122,269 events and passes every check. The budget stays too, so that seed is still reported as a `storm`, and a few like it may be. |
| CI's audit took streams, and no other audit ran | **Narrower, and restored.** It runs with and without them. |
| CI's roll turned `regroup` on, with 1,200 partitions for 24 | **Narrower, and restored.** It rolls with the default settings again, and only then gathers. |
| That gathering no longer demands that no partition is alone, after it failed | **Looser, and then narrowed.** The first demand was wrong: a run with 1,200 left one alone, as the manual now allows. Up to 63 were then accepted, and now 12, one for each primary and set of members. A new leader counts copies afresh, so the check for none misses the time of the managers' restarts. |
| `ColdKeysTest.coldCallsBeyondTheirRoom…` counts refusals, after its one probed user turned out to be cached | **As strict.** It demands 200 to 336 refusals of the same 400 calls, and an answer to each in the end. |
| `scale/calm.toml` lost `cpu_percent = 175`, and runs for 7 s with a lost rack, not for 15 s | **Lighter, and harsher.** It is a new benchmark that no job runs. Its figures from before and after cannot be compared. |
| `LatePrimaryTest.aLossyNodeStaysOut…` demands one term where it demanded one version | **Slightly looser, and right.** A verdict on the lossy learner changes the version too. That the node is no member is now asked after every write, with the same 30 ms. |
| `store/unreadable-end-of-the-log-stops-a-node` takes its wait's result, and does not look again | **Slightly looser, and right.** The second look met handovers, also with no bad sector. A node that stops just after the cluster was whole would now pass that round. |
| The audit's `_holders` waits up to 60 s for three members | **As strict without streams,** where it used to crash on two. With them it passes over a backup that is left out, and nothing else in the audit bounds that time. |
| `ColdKeysTest`'s run with a restart was cut from 600 requests a second to 400, and to 8 s | **Lighter, and restored.** It had passed, and was cut only for its time. |
| An emulated process has 64 threads for reads, not 16 | **Kinder, and right.** A real one has 64. |
| `ReplayRulesTest` exempts `CallScope` | **Right.** A service can read nothing from it. |
| `EventsInOrder` and `GroupDeliveries` accept an empty event | **Right, with a gap.** The log must have blanked that cursor. They do not demand that a read behind the blanking is empty. |

### Were the last easings undone?

| Eased then | Now |
|---|---|
| The three saved floods of one key | **Restored:** `reconfigurations = 0`. |
| `SlowMachineTest` in a lull | **Restored.** The slow node leads nothing, and the test that was added stays. |
| The mark of `copiesLeaveTheLogsOfNearlyFullNodesRoom` | **Gone,** with the same 100 timings. |
| Searches for erased bytes were blind to compressed blocks | **Mended,** and a test shows that they see one. |
| Overloads were not explored beside regrouping | **Mended** for those with a fault. |
| `OverloadDraw` allowed four changes for each partition | **Restored** for 1 and 2,000 users, with or without streams. **Not for 20,** which may make 40 changes. That was more than before in a cluster of under ten partitions, which has since got its four for each back. It was 0 at first. |
| `SaturationTest`'s two machines hand primaries over | **Not restored.** The limit on the first one's wait falls from 1,000 to 600 ms. With no relief it waited 208. |
| `LoadBalanceTest.aPassingSkewMovesNothing` | **Not restored.** A new test allows the skew of 45 s exactly one move, and none back. |
| `DamagedStreamsTest` flips a file's first block, and not its end | **Not restored.** A lost root still stops its whole shard. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| Marks are gone from `FailedReadsTest` and `BeyondACutTest`, and five scripts from `checks/bugs/open` | **Stricter.** The first test now needs the managers' leave, and demands the stop without it. |
| `ReadThreadsTest` and `DashboardTest` each replace a test | **As strict.** The first one's subject is deleted. The second asks more of the same plots. |
| `RealThreadsTest` numbers a parked write anew. `MessageLedger` passes over an entry that opens a bundle. | **As strict.** The writes and checks stay. A message that such an entry lost would still be owed. |
| The guard of `roles-go-to-a-node-that-catches-up` is a new story, and six plants follow their lines | **As strict.** The plants do the same, and the old story stays. |
| `HeapRig` says `regroup = 0`, and saved seeds say `set_aside_call` for `slow_call` | **The same runs as before.** |
| New seeds also draw cold data, absences and several services | **Wider.** A seed with absences gets the disk store, so the memory store has a sixth fewer of the inbox's seeds. |
| The scripts share four rigs, and the chat's tests name two services | **As strict.** Only paths and names change. The rigs that were deleted were not compared line by line. |
| `HotKeyTest`, `TwoRegions.recover`, `LaggingBackupTest`, `PacingTest`, `StoreHistoryTest`, `IdPressureTest`, `RealKeysTest`, `EraseTest` | **As strict.** Signatures change, helpers are shared, and cases are added. |

## The last changes before release 0.7

Judged by reading the differences since e98604f06, by one that wrote none of them.

| Change | Verdict |
|---|---|
| `OpenSeedsTest`'s marked test of the archive searches 600 later timings, as its 100 no longer showed the bug | **Not looser.** A marked test must find its bug, and it demands the same of six times as many runs. A bug that shows once in 300 will still escape it after about one change in seven. |
| With streams, the audit's `old_damage` stops the managers while the repaired node's disk is slow | **As strict for what it tests,** that a repaired log counts as intact. Every acknowledgement then needs that disk, no loss is excused, and the episode without streams is the same. But it no longer meets the case that it failed on: a backup is left out, and both other disks are lost. That stays a known issue. |
| That test of the archive is then replaced by a story in `SlowHardwareTest`, which shows the stall in nine timings of ten | **As strict.** The checker, the limit and the loss are the same, the load is harsher, and no other violation is excused. It does not show that the rare stall had the same cause. |
| `store/damaged-end-of-a-run-is-never-mended` has one peer behind and one wiped, as two that were behind no longer met the bug | **Harsher.** The same keys must come from one intact disk. It fails without the fix. |
| `upgrades/upgrade-cuts-off-the-standby` waits for any level from 2 on | **As strict.** It only sets the scene. |
| `Checkers` is split, and the fault draws share their units | **The same,** line for line. |
| `guards/largest-calls-end-small-nodes` was to accept that small heaps drop writes of 16 MiB | **Refused,** as before. It keeps its demand and stays open. |
| `LaggingBackupTest`'s two new stories demand what a stream does not give, and are marked | **Stricter.** They used to assert the loss and the wait. |
| The emulator's injected yield names the peers that it has not heard, and `aWholeMemberBehindALossyLinkRaisesNoAlarm` loses its mark | **Kinder, and right.** To name nobody says that a sound copy can never take over, which no real node says. The test and the yield's frequency stay. The product has not changed. |
| The scripts of small heaps also read each key's rows, and the error's advice | **Stricter.** |
| Each attempt of an operator's command gets an id of its own, after `MovingDataTest` saw two answers under one | **No test has changed, but one sees less.** The check of P3 can no longer pair two such attempts. They were never meant to run once, and the restored rows are still compared. No test is known to fail without the change. |
| `SealedFileTest` went with the change that it guarded, which broke nine other tests | **Right.** Its bug is marked as open. |
| The guard of `roles-go-to-a-node-that-catches-up` gains a case with fewer users | **Stricter.** The old case stays. |
| `store/cramped-disk-refuses-deletes` waits 160 s and not 100 for its files to grow | **As strict,** by its author's account. The wait comes before the story, and its end judged nothing. |
| The emulator's tests are a job of their own in CI | **The same** tests, seeds and limits. |

### The easings that were left

| Eased | Now |
|---|---|
| `LoadBalanceTest.aPassingSkewMovesNothing` | **Restored** as `PassingSkewTest`, with the load and the demand of release 0.6. |
| `DamagedStreamsTest` flipped no file's end | **Restored,** as a marked test. |
| `scale/calm.toml` | It has `cpu_percent = 175` again, fails with it, and is a known issue. It still runs for 7 s and not for 15. |
| `OverloadDraw` with 20 users | **Restored** on three nodes. **Still looser** on four or five, which may make 40 changes where release 0.6 allowed none. Of 221 such runs 3 moved, each to a node with room. |
| `SaturationTest`'s two machines | **Still looser.** They may hand primaries over, which is now by design. They must also keep every member, and the slow node may gain no primary. |
| The roll's gathering may leave 12 partitions alone | **Still looser.** |

## The fixes of release 0.7's bugs

Each change was read by a model that did not write it. None of the old tests was run against the new code for this.

### Looser

| Change | Verdict |
|---|---|
| `ErasedForGood` excuses a write after a step back of 1 s or more, for good, if a fresh write could have its date. It used to excuse all while the erasure lay over 10 s ahead | **Looser there, and it hides an open bug,** which `ErasureTest.noWriteFromBeforeBringsItBackAfterAStepBack` shows. It lowers the fence at any entry, and the product only at a caller's write, so it excuses a little more than it must. Elsewhere it is stricter: it bars dates up to 1 s after the erasure, and those too late to be fresh after any step. |
| The history check accepts a write that an erasure has dropped | **Looser, and right** in the emulator, where that key must have been erased, though at any time. A real load accepts it at any key. So it would miss a fence that never lifts, or that bars another key. |
| A message to a new method may wait while an upgrade has not ended | **Looser, and right.** No node may run it yet. Those behind it from the same sender are not judged either. Each such seed prints its excuse, but an exploration passes even if no seed ends its upgrade. |
| A real load calls an answer at a fixed key undecided, where it said "not linearizable" | **Looser in its words only.** The run still fails. |
| `MessageLedger` counts a put-off message as done if an entry that changes a fence deletes its row | **Looser, and right,** as D1 releases it from M1. It matches neither key nor service, so it cannot see an erasure drop another service's messages. `ErasureTest` can. |
| `replay` takes a fence's logged verdict, and compares no fences | **It sees less,** and has no test for that. |
| `ErasureTest` and `ErasingOperator` wait 2 s after an erasure | **Kinder,** as the command now is. Other tests aim at those 2 s. |
| `leads/table-that-outlasts-one-call-is-never-finished` also passes if each call is told that its work is lost, and where the table belongs | **Looser.** Release 0.6 finished that table, and this one never does. A call beyond `call_time` is owed only a clear error. The control still demands the answer. |
| `KeptMissTest.aStaticCacheForgetsItToo` loses its mark, and runs with a stand-in for the reloading of classes | **It proves less alone:** that the node asks for one reload and repeats the call. `StoppedCallTest.aKeptMissCostsTheClassesOnce` and the script have the real loader, so together they are as strict. |
| The audit with streams, and half of the explored seeds, no longer leave backups out | **It sees less of a mode that is now off.** CI's audit had failed on the loss that this mode allows, which stays a marked test. The stories and saved scenarios say `leave_out = true`, and run as before. Two of `scenarios/scale` and two workloads of the fleet do not say it, and were not run again. |
| `DamagedStreamsTest.idsThatEveryMember…`, a new test, then got 500,000 bytes of log for 300,000 | **Looser in bytes,** but its rows are three times as large. |
| `RegroupingTest.aLeaderWithoutAMajorityEndsNoLog`, a new test, then paused the managers between regroupings | **Narrower.** It avoids a case that is open, and has a script. |

### A new rule, held as strictly

| Change | Verdict |
|---|---|
| `FailedReadsTest` demanded that a node exits when reads keep failing | It must now run on. That nothing is cut, and that all 200 entries are there after a restart, is still demanded. |
| `GoingAloneTest.readsDoNotCountTowardsTheWaitOfAWrite` and `TimersTest.aTimerWaitsLikeAWrite…` | The old wait is demanded at level 2, where a write would rest on one disk. With log keepers they demand a keeper. The timer's story shows that none comes early. The other first looks 7.5 s after its write, so it does not show that reads bring none. |
| `WriteOrderTest` expects `ERR` behind a write that got `ERR` | It still demands `EARLY` on another connection, and that neither write has run. |
| Two tests of `FailedCommandTest` went with the matching of an error's text | Their successor demands that even the first pipeline survives. |
| `SeveralServicesTest` expects one more `erased` entry | That is the new marker. It has more assertions. |
| `SurveyTest` expects one copy to run nothing, where it was refused | As strict on what is written. A file that shares a line must now be refused. |
| `StoppedCallTest` expects the new hint after a stop for time | Only such a stop gives it. Its demands on the table are the same. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `sim` excuses an application's failed check only for work that a fault holds up, and no harmed disk explains a failed upgrade | **Stricter.** The second has no test. A lasting fault on a member still excuses a missing message, timer or event. |
| `ErasureTest.noWriteFromBeforeBringsItBackOnAnyPrimary` | **Restored** to the disk store, with the late write after a restart of all nodes. |
| `HarmfulCallTest`'s two tests of static caches | **Restored.** |
| `upgrades/kept-miss-stops-a-partition` | **Stricter.** No read may fail. |
| The audit's `old_damage` stops the managers only with `leave_out` | **Stricter.** |
| `history/held-write-brings-an-erased-key-back` sends its erasures at once | **As strict.** In a row they would outlast the held writes, and it would pass for that reason. It fails without the fix, but would still pass if all ten timed out. |
| `leads/xread-dollar-skips-events-when-clocks-dip` had an old rig's names, and was always inconclusive | **Mended.** It fails on release 0.7. So was `flows/erased-event-is-still-retried`, since that rig gives a null array as empty bytes. |
| `GoingAloneTest.aWriteThatFindsNoRoomCountsAsWaiting` also runs without log keepers | **Stricter.** With them its planted bug does no harm any more. |
| `BulkLoadTest` fills its batch with entries of 256 KiB, not 1 MiB | **As strict:** the same bytes and bound. A new test allows entries of 1 MB less heap than before. |
| `SpaceTest`, `RegroupingTest`, `BadSectorTest`, `StandInsInTurnTest`, `CheckServiceTest`, `LossyLoadTest` and the model's searches | **As strict or stricter.** They have more cases, or moved helpers. |
| Three `upgrades/` scripts and three tests name fields in `@Migrates` | **As strict.** |
| `replace_manager` overrides the new refusal to remove a keeper | **The same** fault as before. No seed draws the refusal. |
| `NativeLibrariesTest` has a plain file for its unusable directory | **As strict.** An absent one is now made. |
| `TokenImport` starts again if a killed command's note lands late | **As strict.** |
| Nine planted bugs are anchored anew | **The same** bugs, by reading. `stored-state-goes-unchecked` now also turns off the check of reads, so it is a little easier to catch. |
| `ObjectStore`, the scripts' rigs, and calls of changed signatures | **The same.** |

`checks/bugs/open` lost seven scripts for one commit, though none was fixed. They are back.

## The work on speed after release 0.7

Two testers who wrote none of these read them, but for the two that say otherwise.

### Looser

| Change | Verdict |
|---|---|
| `Alarms` and `LostRows` excuse the damage that a copy has brought | **Looser.** At first that held for a whole host and for ever. The tester narrowed it to the partitions or streams for which a harmed disk has raised the alarm, and nobody has read that. The excuse still outlasts a sound copy. |
| `Upgrades` does not count on a node whose removal was ordered | **Looser,** and by its author the checker was wrong. It has had no second reader. |
| `SaturationTest.aMachineThatIsFlatOutForAWhileKeepsItsRoles` | **Restored** to no change of roles, with 250 ms for 600 in its first 6 s. **Looser** after those: 250 ms for 100. A threshold of the product was tuned to pass it. Its three-node case, `OverloadDraw` and `LoadBalanceTest` are not restored. |
| `DamagedRowsTest.itsLogStaysWithinTheLimit...` runs at level 3 | **Narrower.** Nothing asserts the bound on a stand-in's log at level 4, where no write waits for it. |
| `PacingTest` no longer says that large reads are never paced | It went with that rule. No test fails if the rule is put back. |
| The emulator answers reads early only with `early_reads` | **A gap.** Real nodes always do. Three in four seeds above 10,000 draw it, and three stories. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| The audit's `old_damage` always stops the managers while it cuts three nodes | **The old test was wrong.** On a busy machine the first node lost power 450 ms before the others, and was dropped. Both disks that had the next writes were then emptied. The 14 lost writes that we traced were all of that moment. |
| Three stories and a script say `streams = 0` | **The same** as before. With streams `DenseFailoverTest` [misses its limit](streams-by-default.md#the-gate). |
| `AcceptedLosses` gives up fewer entries, and `SlowMachineTest` has lost an allowance of 3 s | **Stricter.** |
| Seven tests have lost their marks, and three count more copied partitions | **Stricter.** |
| Three planted bugs are anchored anew | **The same** bugs. |

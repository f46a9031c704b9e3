# Judging recovery from what really happened

**Problem.** On `6bfe78a` the checkers passed two kinds of fault that they were there to find.

- The excuse for a lost write was a matter of timing: who could have heard a mark, and for how long. It mirrored the protocol's own waits, and
  over 200 of 1,008,000 seeds lost a write under it. Exploration also kept away from the worst: fewer bad disks than replicas, and no manager's image younger than 2.5 s.
- P4 was judged once, 15 s after the last fault anywhere, and a process with any fault on it counted as unhealthy. So a lasting cut or a slow disk excused everything.

## The excuse

The emulator now tells the checkers of every wipe, restore, flipped bit and lost boot memory, and the log tells them its boots. For each committed entry above the
floor they keep who acknowledged it, with each disk's count of harms at the time. The same record decides two things: whether a loss is excused, and whether exploration may
hit one more disk.

| Option for sparing a disk | Outcome |
|---|---|
| Count bad disks when the scenario is drawn, as before | Dropped. Targets resolve only when a fault fires, and members change, so a count must be far too cautious to be safe. |
| Ask the record when the fault fires, and only stop the process if it would take the last intact ack | Chosen. A scenario may aim at every disk. In 1,200 seeds no write was lost. With the rule off, 19 of 1,201 other seeds lost one, each under the excuse. |

Our first version counted a disk as harmed from the boot that the configuration names. That excused writes which a rolled-back member had acknowledged *after* catching up. The
independent judgement caught it, and also that an excused loss in a run that spares disks should fail. Flipped bits still taint a disk for good, as nobody can know that none lies unread.

## P4

Each partition is held against who works and who reaches whom, four times a second, and each long request against the same record. With that, the leader that is cut from the nodes fails
at 21.3 s, and 0.8 s syncs fail at 22.0 s, both on the new rules before their fixes.

| Wrong guess | What showed it |
|---|---|
| One clock can serve for a stall and for a voucher that is kept | Short spells of each added up to 15 s in three of 3,000 seeds. They now have a clock each, and a commit restarts the first. |
| A commit just before going alone proves that no write waited | The absent member came back between the proposal and its acceptance. |
| A log that was reset past all that its node has applied lacks the state | A node may restart and find a state that no observer saw arrive. This gave 15 to 28 false alarms in 30,000 seeds, until a copy that is let go was blamed only when a later full copy proves it. |
| An operator may believe the first "the managers have a leader" | A leader outlasts its followers' disks for a moment. |
| A wipe is always noticed | Not if every manager is wiped too: then a long-dropped node passes for a member. A seed now loses one or the other. |
| A filling member is owed nothing until it has shown a state | We added that excuse for seeds whose cause was another error of the checker. It was judged too wide, and without it they pass. |
| Any workload suits a slow disk | With 2 KB segments, or with the rare branch that refuses calls at random, 0.2 s syncs are an overload, and requests queue past 15 s with nothing broken. |

**A miss that stays.** A failover is 16 to 22 syncs in a row when each change can wait for two. With every sync at 0.8 s and a failure besides, seeds took 15 to 18 s; so did some with a failure under 20% loss.
They were two thirds of all failures. We held such runs to 30 s and counted them apart, and withdrew that: it loosened a test because it had failed, and nothing narrows P4. They fail, labelled "on slow hardware", and are open.

**A storm.** Two batches of exploration died of memory. We first suspected a leak. The one seed that we traced had two rebooted members, cut from each other, swapping the role at every commit of
the managers: 2,000 configurations a second. No promise was broken there, since that partition had to wait anyway. A run now fails at 2,000,000 events; the busiest of some 170 others took 260,000.
Asking whether the successor can gather its evidence mended five such seeds. One of the next 275,000 swapped between sure members, so now every primary that is replaced for a cut must sit out a pause.

**Cost.** 1,200 seeds took 546 s of processor time, against 421 s on `6bfe78a`, run side by side on a busy machine, once. The product differs too, and the scenarios are longer; we did not separate the three.

## The failures of 6bfe78a

Each shrunk scenario is in `regressions/`, but a saved seed soon stops meeting its bug, so each kind has a story too.

| Seed | Cause | Guard |
|---|---|---|
| 45062499 | A new member was rolled back to before it held the partition, and was trusted after 5 s beside an absent peer. | `OldDiskTest.aNewMemberThatIsRolledBackToNothingIsNotTrusted` |
| 7300244860 | Flipped bits in a backup's last write looked like a torn write. It was trusted after 5 s beside a dead primary, and opened its term over a committed entry. | `OldDiskTest.aDamagedLastWriteIsNotTakenForTheEndOfTheLog` |
| 7300605222 | Both members were rolled back to before a failover. One was found out; the other led, and overwrote entries that the deposed primary still held. | `OldDiskTest.oldImagesOfAllMembers...`, both |
| 7300464132 | A manager was rolled back to before a drop, and formed a majority with one that had never heard of it. | The managers' own rule, and its tests |
| 7300474705 | A stand-in was appointed again whenever anything changed, though it could not take over. | `UnavailableTest.itIsReportedOnce...` |
| 7300003594 | The source of a recovery had no usable state by the time it was appointed, and started empty. | `RecoverTest.aSourceThatIsFoundDamagedAtTheLastMomentDoesNotStartEmpty` |
| 7300528595 | The dry run named an entry that the source had not synced, and a power loss took it. | The same floor; only the saved scenario |
| 7300012669, 7300515104 | The check's hints were keyed by request id with its date, which a client may set anew. Keyed without it, both are decided on `6bfe78a` itself. | The saved scenarios |

The two seeds whose replicas differ are thus both rollbacks that were trusted. The two recoveries were still open under the new rules, where exploration met the first again, 6 times in 30,000 seeds.
It also found that a stand-in could copy the state of a history that an operator had given up. Both stories in `RecoverTest` fail on the build before those fixes; the second did so only at our third
attempt, when the stand-in was given the time to lead.

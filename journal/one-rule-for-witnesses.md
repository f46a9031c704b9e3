# One rule for witnesses

## The problem

Six stories served old data with nobody's consent to a loss. In each, something other than an answer was taken for one.

| Story | What passed for an answer |
|---|---|
| An old image beside a member that is written off | The write-off |
| An old image beside two emptied disks | "Lost" members were not awaited |
| Managers from images of a clean stop | The record of the stop, and 3 s of silence |
| A manager is written off, beside a restored one and one that lags | The write-off, and 3 s of silence |
| Managers from images, and one member emptied | The emptied node's word that it knew nothing later |
| No manager is left, and only nodes that missed a `recover` are up | Those nodes' list of the cluster |

Each had an argument that it could not be told from a harmless run. That shows only that one cannot be served and the other refused. Both can wait.

## The rule

A partition goes on unasked only if a member ran on or has a proof, or every witness answers from the disk that it had.

It needed no new state. A lost member stays a voucher, which cannot answer, until the next proposal raises the floor. When a node loses its copy before
rebooted managers have heard it, they doubt every member, so the same wait applies. The model's promise became stronger: a write is in every later term unless
every member that acknowledged it was *restored*. Wipes and write-offs excuse nothing (6.8 M states). Two older rules of the model, that a new disk's ack does not
count and that an erased former is not sure, could then be taken out with no failure, so the model no longer has them.

## Options

| Question | Option | Outcome |
|---|---|---|
| An emptied node under rebooted managers | Hold its partitions until every known node is heard | Not built. It keeps more blackouts automatic, but misses a node that went on alone, and nodes that joined after the image. |
| | Keep a set of unheard disks | Not built. A rolled-back disk keeps its id, so its node could never be used again. |
| | Doubt the members, and make the node a lost voucher | Chosen. It is in the configuration, so it outlives leaders and rebuilds. |
| A damaged or exposed disk | Count it as an answer, since it is the same disk | Not built. An unseen image beside two damaged disks would be served. So a blackout with one exposed image now needs an operator, while one with an unseen image does not. |
| `write-off` of an awaited node | Let it stand for a recovery | Not built: two commands for one consent, one of them not tied to its dry run. |
| | Carry it out, and go on waiting | Not built. The node's return would no longer end the wait. |
| | Refuse it, and name `recover` | Chosen. |
| A rebuild with no manager left | Take `--yes` as the consent | Not built. Only the words would change. |
| | Every partition waits for `recover` | Chosen. With a manager left, `--yes` is enough, after a dry run that lists the nodes. |
| A missed history turns up | Stop the partition and go back, if it has saved nothing | Deleted. Reads had seen the old data. |
| | Go on from it only in a partition that still waits | Chosen. It too could have been given up by a later recovery, whose consent said to erase those disks. |
| Learners after a blackout | Give them 3 s | Deleted. They become vouchers, so no new term or restart forgets them. |

## What each change gains by itself

| Change | Ends | Test |
|---|---|---|
| No stop record or write-off shortens the managers' wait | Stories 3 and 4 | `RestoredManagersTest.aColdImageIsNotBelieved…`, `WitnessTest.writingAManagerOff…` |
| Lost vouchers | Stories 1 and 2 | `WitnessTest.noWriteOffLets…`, `anOldImageBesideEmptiedDisks…` |
| A restarted node is heard only once its disk is judged | Story 5 | `WitnessTest.restoredManagersTakeNo…` |
| No manager, no member | Story 6 | `RebuildMemoryTest.aRebuildFromNodesThatMissedARecovery…` |

## The waits that it adds

Each ends with the missing disk or with `recover`, which loses nothing unless a disk was restored. But `recover` ends a running archive.

- A blackout in which one member's disk is emptied, damaged or exposed as an image, or a learner stays away.
- A member is lost, and all the others lose power before the next proposal. That is up to 2 s, or until a lone member has a stand-in.
- Most managers reboot cleanly, or one is written off, while a node is away.
- Most managers reboot while a node is emptied.
- Every rebuild with no manager left.

In seeds 35001000 to 35002500, neither 31de97cf nor this failed. The runs that ended before every key was read back rose from 228 to 323. The emulator's operator
recovers a partition only once, which is the likely cause. With `disk_faults=any`, 1,501 seeds gave 8 excused losses and no other, under the stricter excuse.

## Wrong guesses

- That `recover` could simply take the place of `write-off`. It went on from a whole copy only, and so dropped what a live stand-in had logged after a former's
  copy. It now takes that log too. It also overlooked a copy that a waiting partition could not name yet, and offered an empty start.
- That the scenario of a slow stand-in was unaffected. Its wipe beside a power loss now needed three recoveries, whose drawn crashes fell on an 800 ms disk:
  up to 6 of 24 seeds missed P4. [That is open](bugs/recovery-on-a-slow-disk.md).
- That a recovery under restored managers kept every copy that they did not know of. It kept only those of a later term. A node now also looks at its stored version.

## What is left

Old images of the managers, with the nodes that a later `recover` gave up, show one consistent past. So do unseen images of all witnesses, and a manager that was
away during a `recover` and is the last one left. Each run is that of a blackout, and only an operator after every blackout would tell them apart.
`recover` says what to erase.

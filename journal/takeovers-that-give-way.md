# The failing seeds that slow hardware did not explain

Of 1,001,000 seeds on `dd7171c`, 105 failed with neither slow disks nor heavy loss to blame: 73 for P4, 31 for a false alarm, and one with an undecided key. We replayed them after each change.

## A takeover gives way by itself

A rebooted primary must hear every voter. If it was cut from one, it waited for ever, and the managers had to work out from their record of cuts who could do better. That
rule had been mended twice. It filtered by cuts of the last 30 penalties, so it often found nobody. A fetch from a holder whose disk had hung had no end at all.

Now the takeover yields when all that it lacks is out of its reach, and the managers give every holder a turn before any has another. They no longer predict who can gather
the evidence. A voter that is merely slow is waited for without a limit, or 3 s syncs would end every takeover. A wrong candidate costs 1.4 s, where a right prediction took 0.5 s.

A new node with the empty state can thus take over for two members that are cut apart. A story had asserted that such a partition waits, and we broke it for half an hour by not running the whole module.

## The kinds

| Kind | Cause | Change | Guard in `checks/planted/undone/` |
|---|---|---|---|
| No primary after an empty start; the commonest | A stand-in threw away its given-up state and asked for a copy of the empty one. The source died meanwhile. | A log that starts at 0 needs no copy. | `empty-state-is-copied` |
| A recovery's source restarts; old seed 7300528595 | The dry run named an entry that was not synced. It became the floor, and a power loss took it. | Only synced entries are named. | `unsynced-entry-offered` |
| Cut from a voter | Above | | `voters-awaited-for-ever` |
| A former has a copy and yields | The copy was ahead of a log that nobody fed any more. A restart would have moved the log. | Its appointment does. | `copy-ahead-of-log-unused` |
| "No copy in reach", 31 | In the 12 that we traced, pauses for cuts counted as failed takeovers. | Only yields with nobody unheard count. | `cut-taken-for-lost-copies` |
| The last good node goes on alone too late, 9 | A hung disk could compare itself only with another hung one, and gave up after 30 s. | 7.5 s if a peer is out of sight. | `hung-disk-out-of-sight` |
| | Two members that were cut apart swapped the role, and each term began the 8 s anew. | A node counts across its terms. | `wait-begins-anew` |
| A rebuild never ends | Two coordinators outbid each other. | The second gives way. | `two-coordinators` |
| | A dead connection took every question for its node. | Each boot is asked. | `ended-boot-is-asked` |
| | A node knew only blank managers. | They name the coordinator. | `coordinator-unknown` |
| | A second disk went before the new group was complete, and the command waited for that group for ever. | It begins again. | `failed-group-awaited` |
| A restarted node is cut from the leader | It did not count as waiting. | It does. | `registration-waits-unsaid` |
| A disk given up for old damage, 30918231 | With the identity file and a first batch both damaged, a boot skipped that segment. | It scans again. | `segment-skipped-for-salt` |
| The undecided key, 30323102 | Reads from a recovered history that had applied nothing, as in [30827605](bugs/two-reports-of-loss.md). That seed's fix alone decides it on the old build. | | |

These have no story, and rest on their seeds having passed: a primary or a stand-in that the managers cannot tell is replaced (30390254, 30714297), a displaced former has had
its turn (45326804), and a coordinator starts again when a node is promised to a later epoch (30781942). Our story for the first passed with the fix out. The first two [have tests now](bugs/any-disk-excused-any-alarm.md), as far as they concern a primary.

Some were errors of the P4 check, which counted on a state that a filling copy no longer had, or on a manager that had missed a rebuild.

Old seed 7300464132 is `ManagerEvidenceTest.aRestoredManagerGivesTheOtherSideOfASplitNoPrimary`, which fails with `doubted-manager-votes` planted. Its saved scenario did not.

## Wrong guesses

- For 30918231 we blamed a batch that is mended in memory, and committed a fix for that. The guard passed with the fix out, which is how we found the real cause.
- A node that waits to register first said so every 2 s. Such a word lapses after 1.5 s, so a patient follower never acted on it (47085856).
- A shorter limit for every disk that hangs suddenly broke the test in which all syncs take 5 s.
- Three versions of the story for the copy passed with the fix out. A full disk does not stop a preallocated log, and with the memory store the copy was not ahead of the log.
- Counting a write's wait across one node's terms also counted it across a recovery, so the recovered partition went on alone at once (48508699).

## Still open

| Seed | Commit | What happens |
|---|---|---|
| 45800846 | `53ba1290` | Three nodes are about to stop, and wait for handovers that cannot happen. None is taken as a stand-in, so a partition goes on alone beside them. Waiting until they are gone would make every planned stop of all but one node cost 15 s, so we left it. |
| 45706813 | `53ba1290` | A rebooted manager is not confirmed for 7 s, since a second is starting on a slow disk. That one is then cut off, and the managers wait for it. The P4 check takes any manager for confirmed after 5 s. 30868796 looks the same. |
| 46201819 | `8c212924` | Four of five managers are up after damage, a replacement and slow disks, and are no majority. Not traced further. |
| 46304428 | `8c212924` | A key is undecided. After a recovery 156 of its writes have no known outcome, and a hint fixes only their earliest time. |
| 46229364, 46324366 | `8c212924` | No primary commits. Not traced. |
| 46601827 | `6f28d4ef` | The coordinator is wiped 0.2 s after it has founded the new group, and no second rebuild ends within 15 s. |
| 46601792 | `6f28d4ef` | Two managers of three count as lost where the P4 check counts on a majority. Not traced further. |

## Flipped bits

The checks took a disk with a flipped bit for harmed ever after, which excused its later acknowledgements and owed it no service. It is now harmed at the flip, and again when the node reports
damage. Exploration still never counts on such a disk as the one that it spares. Within 26,000 seeds that showed a store which was found damaged at the start and emptied with no alarm.

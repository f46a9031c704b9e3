# A stand-in that returned erased the only other copy of its writes

**Found by** reading which alignments reset a log. A throwaway search then let nodes and managers take turns beside the last node, with a short log and a long copy, and wiped that one disk. It lost writes in 2 of 181 runs, and stalled in 9. On real processes, `checks/bugs/operator/returning-stand-in-erases-its-log` lost 40 of 60.

**How it showed.** It has three forms, and each needs the last node to have logged over `log_bytes`, in any of its partitions, or to have restarted.

- A stand-in stops, and returns after the primary has trimmed what it missed. It starts a new log. Its old entries were the second copy, so the loss of the primary's disk cuts the history off in front of them. `recover` then gives up all later writes too, although they are on two disks.
- A former with the state returns likewise, shelves it, and stands in. No recovery leads from a shelved state, through the logs of others, into the same node's new log.
- A log keeper must catch up or stay out. Once every manager had had a turn, the next failure of one stopped the writes until it was back.

**Cause.** The primary dropped entries that were the only way on for those logs.

| Option | Outcome |
|---|---|
| The stand-in shelves its old log | Not built. A node has one shelf, each return needs another, and neither a takeover nor `recover` reads from it. |
| It copies the state first, and resets its log afterwards | Not built. The primary trims again during the copy, so it takes two. |
| **The last node trims nothing** | Built. Everybody can then catch up, and no protocol changes. |

**Fix.** While a partition's state is on one disk beside a stand-in, its log keeps every entry, and is carried forward as a stand-in's own is. A node that starts does the same by its stored configuration. The search then ran 200 times without a loss or a stall.

**Cost.** The last node holds what its stand-ins hold, and erased data stays in it that long.

**The bound.** At first the log was trimmed as before once it took a third of the room on its disk, or the disk was full, and the three forms then returned. Now nothing trims it. Partitions that keep all refuse writes retryably while their entries together take that third, and `status` says so.

The node's other partitions go on, so the kept entries are carried forward again and again. Carrying only where it frees half would let the log take two thirds of the disk. Beyond its share it therefore carries where that frees a quarter, which writes up to three bytes for each new one.

Trimming on a disk that is really full was weighed, since such a node otherwise waits for an operator to make room. It would have kept the loss for that case, and a wait is the lesser harm.

**Test.** `StandInsInTurnTest.oneThatReturnsLateKeepsItsLog` and `soDoesAFormerThatReturnsInItsPlace`, and `LogKeeperTest.oneThatHasHadItsTurnCanTakeAnother`. `StandInsInTurnTest.alsoIfTheLastNodeIsShortOfRoom` and `aLastNodeWithoutRoomRefusesWritesUntilASecondHasTheState` are for the bound. All failed without the fix.

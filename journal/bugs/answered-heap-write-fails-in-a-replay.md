# An answered heap write failed when it was run again

**Found by** a tester of the core, in two ways. Eight writes of 2 s each were replayed at once on one core after a clean restart, and each passed `call_time`.
And two kills during the replay of one slow write made every node give it up. Every replica stopped for good, and the `resume` that `status` advised erased the writes.

**Cause.** The limits that catch a bad write were also applied to one whose digest the log already held, and the first failure was final.
A passing `OutOfMemoryError`, or a stack that is too small for cold code, would have done the same.

**Fix.** A write that has ended well gets 16 times `call_time`. If it fails all the same and no replica has got past it, the primary goes back to its checkpoint and
tries again (`Retries`): at once, and then after growing pauses, with more time, and with no blame for the heap.

| Option | Verdict |
|---|---|
| No limit for such a write | A backup whose state differs could spin in it for ever, unseen, and then be made primary. |
| Never give such a write up | A write that kills its node would do so at every start. Eight runs are allowed where no replica is past it, and two otherwise. |
| Every stopped replica tries again | It would cancel the copy that mends it. |

**Cost:** a backup that spins in an answered write is noticed after 80 s, not 5.

**Tests:** `HeapReplicasTest.anAnsweredWriteThatFailsInAReplayIsRunAgainUntilTheCauseHasPassed`, `anAnsweredWriteOutlivesTwoKillsOfEveryNodeDuringItsReplay`,
and `ServiceCodeTest.anAnsweredHeapWriteMayTakeLongerThanACallWhenItIsRunAgain`.

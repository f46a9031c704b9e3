# A manager that had been replaced could lead again, and one disk got two votes

**Found by** a tester of the managers. Both cases were reproduced in the emulator.

**A blank successor.** In an election of everyone, a new disk answers for the old one of its number, which is taken to be gone. If that one had led with a manager that was since restored, the winner
led the same term again. The old process then returned with a longer log of that term, and was elected over the new decisions.

Such an election now writes the old disk off. The request for votes carries the list, so every voter has stored it before there is a leader. If the disk returns, it drops its log.
Only an operator's write-off still spares the partitions the wait for their nodes, so managers now tell each other which kind it was.

**A copy.** A voter granted a second request from the disk that it had voted for. The original and a copy of its directory both stood, and both led the term. A candidate asks only once, so the second is now refused.

**What remained.** A copy that a leader had confirmed and its original were both sure, and each could make a majority. [Incarnations](../incarnations.md) ended that.

**Cost.** A manager that starts once without its volume, during a reboot of all, copies the log anew when the volume is back.

**Tests.** `EvidenceTest.aReplacedManagerThatStillRunsIsShutOut` and `nobodyVotesForTwoProcessesOnCopiesOfOneDisk`.

# Recovered partitions saved on one disk beside intact copies

**Found by** a `recover` of 22,500 partitions on real processes, after which thousands warned of "ONE disk". In the emulator 352 of 1,000 did so at one moment.

**Causes.** A recovery calls every other copy lost, so the managers chose a stand-in as if no node had any. And a recovering primary took a stand-in without the state at once, where others wait 8 s.

**Fix.** A recovering partition tries its formers first, and waits for a second copy like any other.

**Cost.** Where no other node has the state and a copy is slow, the first write after `recover` waits up to 8 s. Many partitions also come back later, as each first catches a second copy up.

**Test.** `RecoverySourcesTest.recoveredPartitionsWaitForTheSecondCopiesThatAreUp`. With three nodes it passed before the fix, as every choice was a former. `RecoverTest.aStandInCopiesNoStateOfTheHistoryThatWasGivenUp` needs a stand-in without the state, so its copy now outlasts the 8 s.

# With 30,000 partitions, every dry run of `recover` deposes the leader

**Found by** running `checks/bugs/operator/recover-empties-intact-partitions` with `PARTITIONS=30000 JVM=-Xmx3g` on four cores. In 17 rounds of 17, `--accept-loss` was refused with "knows no such dry run".

**Cause.** The leader noted and summed up all 22,500 offers in one turn. The other managers heard nothing meanwhile and elected another leader, which knew of no offer. The emulator puts no price on that work, so it saw nothing.

**Fix.** `Slices` spreads each such pass over turns of 200 partitions. One round then recovered all, but the leader still changed as the partitions came back, and the command failed. So it now waits longer, and a later leader tells what was recovered.

**Test.** That run of the script. No JUnit test shows the long turn, since it is a matter of real time. The rest has `RecoverySourcesTest.theNextLeaderTellsThatARecoveryWasCarriedOut`.

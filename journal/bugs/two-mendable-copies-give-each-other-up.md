# Two copies that parity could mend gave each other up

**Found by** a tester, on real processes.

**How it showed.** One of three nodes was dead. The other two restarted with a bad sector each, restored it from parity, and the partition still waited for `recover`.

**Cause.** A replica with damaged rows shelved its state and reported itself lost as soon as it took a peer for whole. The primary went by the backup's last ack, and the backup by the configuration. Both were outdated, and nothing withdraws such a report.

**Fix.** Only a primary gives way. A backup keeps its state and stays a member until a copy has replaced it, as it does when it cannot read its rows. So the member for which a primary gave way still has its state, and parity mends it.

I first had the primary only hand over, and the backup give way. That is as safe, but seven tests rely on a damaged primary being copied anew at once.

**Tests.** `DamagedRowsTest.twoCopiesThatMeetTheirDamageAtOnceDoNotGiveEachOtherUp`, and `checks/bugs/store/two-mendable-copies-give-each-other-up`.

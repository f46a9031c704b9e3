# Restored managers forgot a drop that no node had stored

**Found by** exploration, seed 940008515, as a member that lacked a committed entry. A story then turned it into a lost write.

**How it showed.** A backup was cut off and dropped, which let a waiting write commit. The other two members lost power at once, and the managers came back from
images. They took the backup, which had run on, for a sure member, and it led without the write.

**Cause.** The primary committed under the new configuration before it had synced that, so no disk showed the managers to be behind.

**Fix.** After a member has left, the primary commits only once the configuration is on its disk. The first try waited after every such change, and cost a failover
with a stand-in one sync more than `SlowDisksTest` allows. There the primary has already synced the configuration that names the stand-in, so it does not wait.

**The second half.** That left the write unguarded if the primary's disk was lost too, or a stand-in was joining. Doubting every member after such an election would have given each partition a new term.
Only a primary can be alone in knowing of a drop, so the managers now note each life that ended before its node was heard, and the term that follows such a primary has no sure backup.

**Cost.** One sync when a backup is dropped. The term after such a primary must hear every member and voucher, unless that primary has a proof.

**Test.** `RestoredManagersTest.aWriteThatADropLetCommitOutlivesManagersThatForgetTheDrop` and `suchAWriteOutlivesThePrimarysDiskToo`.

# Restored managers forgot a drop that no node had stored

**Found by** exploration, seed 940008515, as a member that lacked a committed entry. A story then turned it into a lost write.

**How it showed.** A backup was cut off and dropped, which let a waiting write commit. The other two members lost power at once, and the managers came back from
images. They took the backup, which had run on, for a sure member, and it led without the write.

**Cause.** The primary committed under the new configuration before it had synced that, so no disk showed the managers to be behind.

**Fix.** After a member has left, the primary commits only once the configuration is on its disk. The first try waited after every such change, and cost a failover
with a stand-in one sync more than `SlowDisksTest` allows. There the primary has already synced the configuration that names the stand-in, so it does not wait.

**Not covered.** Images that were taken while a stand-in was joining are not shown wrong, nor any
if the primary's disk is lost too. Left to try: after such managers' election, take no member for sure.

**Cost.** One sync when a backup is dropped.

**Test.** `RestoredManagersTest.aWriteThatADropLetCommitOutlivesManagersThatForgetTheDrop`.

# An archive kept asking a primary that never served

**Found by** exploration, seed 990222301: it stood still through 25 s of commits, with no packet lost.

**Cause.** Managers that were restored from images had named another primary, and then waited for a paused node. The true primary served on. The archive asked only the named one.

**Fix.** After ten failed tries, it asks the route's members and its last primary in turn. The members alone did not mend the seed, whose route lacked the true primary. Only a primary that may read gives an answer, so a wrong guess does no harm.

**Not covered.** A primary that the route does not list, and that the archive was not following. `ArchiveTest.itFindsAPrimaryThatNoRouteLists` is expected to fail.

**Cost.** After a wait of over 2 s, a new primary may be found up to a second later for each dead member.

**Tests.** `ArchiveTest.itFindsThePrimaryThoughTheRouteKeepsNamingAnother` and `itGoesBackToItsLastPrimaryThoughTheRouteNoLongerListsIt`.

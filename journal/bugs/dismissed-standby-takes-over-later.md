# A dismissed standby stopped its source once another was enlisted

**Found by** a tester, on real processes. After `standby --none` the former standby was promoted by force, as a test copy. When the source later got a new standby, the copy stopped it and took its clients. 100 of 100 writes were gone.

**Cause.** The role had one flag for all standbys. Enlisting any cleared it, and the copy was still trying to stop its source.

**Fix.** The role lists the ids of the clusters that were enlisted since the last `standby --none`. Only those, and clusters that have taken over from them, can stop it, and only those can follow it. A cluster from e2c9c0e7 has no list until its first `standby --none`.

**Wrong guess.** [The design](../cluster-roles.md) had dropped such a list, since it keeps out no node that lies. It does keep out an honest one that is out of date.

**Tests.** `StayingInTouchTest.aNewStandbyDoesNotLetADismissedOneStopTheSource` and `aDismissedStandbyNeitherFollowsNorStopsItsSource` failed before. `commands/dismissed-standby-takes-over-later`.

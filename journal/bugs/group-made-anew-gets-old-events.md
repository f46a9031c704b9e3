# A group that was made anew at `$` got the old events

**Found by** a tester of release 0.7. A worker made sure of its group while `consumers destroy` ran, and then got 2,990 of 3,000 old events (`reports/group-made-anew-from-now-gets-old-events`).

**Cause.** The creation overtook the destruction, found old rows and kept them. The destruction removed those, and a reader put them back at the oldest event.

**Fix.** From level 4 the group's home counts the destructions of its name. A creation carries that *generation*, replaces an earlier one and does nothing beside a later one. A destruction removes none that is later than its own. A primary also drops a group's buffers as its row goes, and not only at its next listing.

A random number would not do, since a slow creation must know that it is the older. A log index or a time goes back at a restore or a step of the clocks. The count is a row of its own, so groups of level 3 keep their bytes. `recover` can empty the home, so where that has no group, all partitions are asked for their latest generation. A change of settings and a repair name none, and so never replace a row.

**Cost.** One read of every partition for a new group, and one small row for each name that has ever been destroyed. Below level 4, and with a client or gateway of release 0.7, the race remains.

**Test.** `ConsumerGroupsTest.aGroupThatIsMadeWhileItsNameIsBeingDestroyedGetsNoEarlierEvent`.

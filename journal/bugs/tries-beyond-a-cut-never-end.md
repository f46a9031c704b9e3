# Tries beyond a cut never ended under load

**Found by** a tester of [the bound on a try](try-beyond-a-cut-has-no-bound.md), before its release (`leads/tries-beyond-a-cut-never-end-under-load`). Calls waited 10 s six times in 100 s, and the state stayed on one node.

**Cause.** A try that was cut short was repeated after 5 s, though the writes of each pause added as much to the keeper's log as a try fetched.

**Fix.** A takeover reports how many entries it lacks. If a try ends no nearer than the one before it, the partition rests for 2 minutes, then 4, then 8. After a rest two more tries show whether the load has dropped.

A pause that doubles after every try needs no report. But each longer pause adds more writes, so it would also starve a former that was catching up. By my count it would still have made four tries in those 100 s.

**Cost.** A few bytes in the report of a node that fetches. It counts entries and not bytes, so a former that fetches large old entries beside many small new ones rests too, and arrives later.

**Test.** `LogKeeperTest.triesThatComeNoNearerBecomeRare`.

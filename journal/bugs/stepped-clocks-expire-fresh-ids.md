# After a step of the clocks, fresh request ids were "expired"

**Found by** a tester of hosts, with `libfaketime`. After all clocks were put back an hour, every write with an id failed for that hour, through restarts. After a step forward, an idle gateway's own ids failed.

**Cause.** A partition had one horizon: the latest time of issue among the ids that it had forgotten. Everything earlier was refused, also times at which it had never seen an id. And a
client read the nodes' time only along with its calls.

**Fix.** A partition keeps up to eight spans that cover the times of all ids that it has applied, each with its own horizon (`IssueTimes`). A fresh id from a gap is certainly new. The spans
grow when an id is applied, not when it is forgotten, because a confirmed id's time is gone by then. A real client asks nodes for the time every 4 s.

A heap service judges its writes again in every replay, so an old log must keep its old verdicts. The new rules start with a mark in a term's first entry.

**Still open, and why.** If the clocks go back into a span, a fresh id and a forgotten one carry the same time, and only keeping every id could tell them apart:
a table of bounded size is the same after two histories of which only one has some id, and must then refuse that id after both. Such a write stays "expired", and the
error says why and for how long. A client that meets this dates its own later ids beyond the horizon. Those cannot be evicted before their time, so a node that is short of heap stops taking them.

**Not built.** Dating an expired id again in the gateway: a retry of a forgotten write would run twice once the clock reached its time again.

**Cost.** Snapshots and the disk store are at version 2. Up to 200 bytes more for each partition, and three pings every 4 s for each client.

**Test.** `PartitionIdsTest`, where `freshIdsWorkWhenClocksGoBackIntoATimeThatThePartitionHasForgotten` is expected to fail; `SteppedClockTest`; `ClientTest.afterOneIdHasMetAHorizonThatIsAheadTheNextIsDatedBeyondIt`.

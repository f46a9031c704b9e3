# One reader of a divided partition's feed ended nodes

**Found by** a tester, on real processes.

**Showed as** nodes out of heap, and writes that waited 20 s.

**Cause.** Each part has the whole feed. One query looked up all of the other parts' events, without a bound.

**Fix.** It passes over other parts' keys without looking them up. It stops after 16,384 of them and names the cursor that it has reached. A client of e2c9c0e7 does not know that answer, so its query still scans to the next event, but holds nothing.

**Tests.** `DividedFeedTest`, and `checks/bugs/restore/feed-of-a-divided-partition-stops-nodes`.

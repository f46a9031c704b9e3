# A second fault meets a node that is still coming back

**Found by** `checks/bench/failovers many-users`: three nodes with 7,200 partitions. A pause 17 s after a killed node was started cost writes 4.2 to 5.3 s, and a planned restart 6.0 to 7.4 s.

**Causes.** Each partition had two members and a learner.

- A planned stop was gradual only in when its reviews were due. The other node's registration had every partition reviewed, so all roles moved at once. Five seconds later all took the cold learner as a stand-in, also at once.
- After a pause, writes need the learner's log. Its primary read its own log once for every 512 partitions, with 1 MB under way. After 6 s it gave up, and sent full copies.

**Fixed in part.** [Turns that every review respects, and one pass over the log](../leaving-and-returning.md). A stand-in now also [logs new writes before its backlog](../backfill.md). After a sudden second fault, writes still wait about a second for the last member to take every role.

**Test.** `SecondFaultTest`. Without the fix, its writes wait 1.5 and 6.0 s.

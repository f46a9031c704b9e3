# A consumer handed out events after their erasure

**Found by** reading. A story then showed it: a reader had taken more large events than fit in a batch, all keys were erased, and its next batch had five of them.

**Cause.** A reader, in a gateway or a Java client, kept what did not fit for any time, and nodes tell it of no erasure.

**Fix.** An erasure is answered 2 s after it has run. So a reader gives back what it has held for 1 s, waits until those nodes have heard that, and takes it anew. Without that wait, a later event that was on its way could overtake. A node used to take back a whole key for any event that was given back. It now leaves the consumer those before an untried one, which would otherwise come twice.

Giving back at once would need no time, but a quick reader of large events would then fetch most of them several times. A message for each erasure could be lost with its connection.

**Cost.** A reader that takes over a second for a batch of 1 MiB fetches the rest again. An event that spends over a second on the network is not covered, as no reply on its way is.

**Tests.** `ConsumerGroupsTest.whatDidNotFitIntoABatchIsNotHandedOutAfterItsErasure` and `aSlowReaderStillGetsEachEventOnceAndInOrder`.

**Two more fixes,** after a tester had tried the first on real processes.

- It starved the keys of a node that answers last. A round waits 20 ms for a node, so an answer from 40 ms away always missed its batch, and a consumer that took 1.2 s for a batch always gave it back. 4 of 12 keys got nothing (`flows/slow-consumer-never-gets-a-far-nodes-events`). Now a node whose events went stale is next asked alone, and waited for. That costs such a consumer smaller batches, and up to 3 s once if that node has just gone silent. A longer round for all would have slowed every consumer beside one busy node, and only moved the limit.
- A Java consumer still ran what it had taken from its reader, however long that had waited behind a slow handler (`flows/java-consumer-handles-erased-events`). It now gives the rest of a run back once that is a second old. A suspect is exempt, since it waits up to 15 s to run alone, and would never get there.

Their tests are `ConsumerGroupsTest.aSlowReaderGetsTheEventsOfANodeThatAnswersLast` and `ConsumersTest.whatWaitsBehindASlowHandlerIsNotHandledAfterItsErasure`.

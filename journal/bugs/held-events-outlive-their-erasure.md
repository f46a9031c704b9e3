# A consumer handed out events after their erasure

**Found by** reading. A story then showed it: a reader had taken more large events than fit in a batch, all keys were erased, and its next batch had five of them.

**Cause.** A reader, in a gateway or a Java client, kept what did not fit for any time, and nodes tell it of no erasure.

**Fix.** An erasure is answered 2 s after it has run. So a reader gives back what it has held for 1 s, waits until those nodes have heard that, and takes it anew. Without that wait, a later event that was on its way could overtake. A node used to take back a whole key for any event that was given back. It now leaves the consumer those before an untried one, which would otherwise come twice.

Giving back at once would need no time, but a quick reader of large events would then fetch most of them several times. A message for each erasure could be lost with its connection.

**Cost.** A reader that takes over a second for a batch of 1 MiB fetches the rest again. An event that spends over a second on the network is not covered, as no reply on its way is.

**Tests.** `ConsumerGroupsTest.whatDidNotFitIntoABatchIsNotHandedOutAfterItsErasure` and `aSlowReaderStillGetsEachEventOnceAndInOrder`.

# A queue that `load` reversed was served in the new order

**Found by** the audit, and again by the reader of a changed test. It came back when [an order lost the power to stop a partition](hash-table-taken-for-a-queue.md).

**How it showed.** Two replicas took copies and the primary died. "abcde" read "edcba", with alarms. A change of version reversed the queue with none.

**Cause.** A replica went on from whatever `load` had made. It could only guess whether a list in another order was a queue or a hash table, and each wrong guess either served a wrong answer or halted a right service.

**Fix.** No guess is needed. If a loaded instance saves something else than it was given, a second instance loads that, and takes over (`VersionedMachine.restoreOrder`). A right service is the same after any number of loads, and a reversed queue is right after two. The probe, the doubt and the alarm at a load are gone.

The probe remains for replicas whose samples differ in order. It no longer makes up items, which could send a `load` that follows ids round in a circle, with no limit on its time. It looks at two spare instances' fields instead (`Fields`), and so knows when an order lives only in a hash table.

| Option | Verdict |
|---|---|
| Stop when the fields show a queue in another order | Not built. A list whose order no answer shows would halt a right service, and mending is better than stopping. |
| Take the second load only if it saves the very bytes | A hash table beside the queue may never come out the same. |
| An alarm if a service without hash tables loads another order | Not built. It would accuse one that sorts a list on purpose. |

**Cost.** One more load and save where the first changed anything. The probe at a load, which is gone, took two or more. A log that 6434e623 wrote on top of a reversed queue no longer replays to the same results, so that partition stops until `resume`.

**Left to [a later fix](load-loses-an-order.md).** A `load` that loses the order, as by sorting, cannot be undone by another load. Take two services with the same writes, `save` and `load`, one of which has a read that lists the queue, and the other a read that sums it. Until that read is called, nothing tells their runs apart, and the second must go on. A hash table that is written by hand, and is no `Map` or `Set`, can still pass for a queue.

**Tests.** `HeapOrderTest.copiesThatLoadAQueueBackwardsAnswerInTheOrderThatWasSaved`, `soDoesANewVersionThatLoadsItBackwards` and `aHashTableThatPassesForAQueueRaisesNoAlarm`, and `LoadedOrderTest`.

# The upgrade stopped partitions whose write had split a null

**Found by** a tester of the fixes, on real processes.

**How it showed.** On 6434e623 a heap service's write called `split` on a null, caught the exception and returned its message. After the upgrade the write replayed to another result, and no partition served.

**Cause.** Since 81b42ac3 the class loader replaced `String.split` with a method of `Leash`. The JVM words the message from the code that met the null, which was now that method.

**Fix.** The service's own call stays in place. A check before it tries the split of a long text in a way that can be ended, and does nothing for a null. The checks of streams and of reflection already left their calls in place.

**Cost.** A text of 65,536 characters or more is split twice. A call that is dropped during the second split ends only after it, but its parts have just fitted in the heap.

**Test.** `LeashedLoaderTest.aSplitFailsInTheWordsOfTheJdk`.

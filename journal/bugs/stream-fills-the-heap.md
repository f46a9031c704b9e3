# A read that filled the heap inside the JDK ended three nodes

**Found by** a tester of services, on real processes.

**How it showed.** A read collected `IntStream.range(0, n).boxed()` with an `n` of two billion. Each repeat ended one more node.

**Cause.** A dropped call ends at a check in the service's own classes, and this pipeline runs none of them. The node could only leave.

**Fix.** The class loader adds a check to each stream that a service generates: ranges, `iterate`, `generate`, random numbers and dates. Other streams are as long as something that already exists. A caller's text can still grow 25 times when it is taken apart, so `chars`, `lines` and `String.split` of a long text got the check later.

**Rejected.** `Thread.stop` is gone in Java 20. Checks in the JDK's own collections would need an agent, and would tax the whole node.

**Cost.** One more stage in such streams. It was not measured.

`nCopies` also makes much of nothing. A linked list or queue of it is refused before it is begun if it would take a quarter of the heap, as an array is (`aLinkedCopyOfTooManyCopiesIsNotBegun`).

**Not covered.** Other loops of the JDK, such as `Pattern.split`, and the part of a parallel stream that runs on other threads. A node whose heap they fill still leaves and names the call.

**Tests.** `LeashedLoaderTest.aDroppedCallEndsInAStreamOrASplitThatRunsNoneOfItsCode`. `aDroppedCallEndsInAnyLoopOfTheJdk` is expected to fail.

Other loops have since [got their checks](jdk-loop-ends-nodes.md), and parallel streams [stay on the call's thread](parallel-stream-ends-nodes.md).

# A call that filled the heap in a loop of the JDK ended each node that ran it

**Found by** the author of [the checks in streams](stream-fills-the-heap.md), which left it open.

**How it showed.** `Pattern.split` of 40 MB of text ended a node, and a repeat ended its successor.

**Cause.** A dropped call ends at a check, and such a loop runs none of the service's code. Each earlier fix named one more loop.

**Fix.** The loops cannot be listed, but the places where they keep their objects can. A node with a service on `--classpath` becomes its own agent, and puts a check where the JDK's collections and streams take an item (`JdkChecks`). It throws only on a dropped call's thread, only if the service's own code made the call, and not while a class is loaded or linked. An `OutOfMemoryError` could be thrown at the same places. The trial run of `String.split` is deleted. A parallel stream that the service generates now ends on all its threads.

| Option | Verdict |
|---|---|
| `Thread.stop` | It lands anywhere, and is gone in Java 20. |
| Refuse the same call on other nodes | The first node still ends, and another argument ends the next. |
| Add the checks when a call is dropped | Not tried. A small heap is full within a few collections. |

**Not covered.** A loop of the JDK that only spins, as a regular expression that backtracks, still keeps its thread. A JVM that loads no agent, or has no temporary directory, says so at the start and runs without these checks.

**Tests.** `LeashedLoaderTest.aDroppedCallEndsInAnyLoopOfTheJdk`, and `HarmfulCallTest.callsThatFillTheHeapWithinTheJdkFailAlone` on a real node. Both failed before. Three nodes with 256 MB each also outlived eight such calls on JDK 17 and on JDK 25.

**Cost.** On such a node every addition to a collection looks at its thread, which was not measured, and the start takes about 0.3 s more of a core.

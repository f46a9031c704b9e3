# A static initialiser that ran out of heap or stack broke its class

**Found by** the developer who kept dropped calls from breaking classes.

**How it showed.** A call first used a class while the heap was full, or at the bottom of a deep recursion. Every later call that needed the class failed with `NoClassDefFoundError`.

**Cause.** The JVM never runs an initialiser again in the same loader.

**Fix.** `ReloadingService` watches the errors that leave a call, and loads the service anew with another loader. A `Store` service's partitions move to the new classes at their next call. A heap partition moves when it next loads its state, which a failed write brings about.

| Option | Verdict |
|---|---|
| Try again inside the initialiser | Not built: the stack is as deep as before. |
| Run initialisers on another thread | Not built: it would wait for the class's lock. |
| Reload after any failed initialiser | Built first. One that always throws would have all classes loaded again and again, which breaks a native library that worked. |

**Cost.** Static fields begin anew, and the old classes stay while their threads run. So the pause between reloads doubles.

**Reads of a heap service** kept their broken class at first, since only a failed write had the state loaded anew. Moving the state inside the read would race with later writes if that read were dropped. So a read that meets a class which has been mended since stops its replica (`OutdatedClasses`), which then gets a new instance as any stopped one does, and the client repeats the read. That costs an alarm and a handover.

**Since replaced** by [one rule for all stopped calls](../stopped-calls.md).

**Tests.** `ReloadingServiceTest`, and `HeapReplicasTest.aReadThatNeedsNewClassesIsAnsweredByANewInstance`.

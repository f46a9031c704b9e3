# After an import, a heap service's callers got each other's results

**Found by** a tester of release 0.7: `clients/import-gives-heap-callers-other-users-results` and `clients/import-stops-a-heap-service`. After ten imported lines, 21,435 of 35,482 writes got another write's result, and writes that the service had turned down were confirmed.

**Cause.** Writes that share a save wait in a queue for the entry that carries them. Each carried write that was no system command took the next caller off that queue. An imported line is a system command with a caller, the first of its kind to reach a heap service. So it stayed in the queue, and all later results were off by one.

**Fix.** The waiting writes are kept by index, and each outcome goes to the write with its own index. The node stops if a write gets the outcome of another index, if an outcome has no caller, or if a carrier leaves a write behind. `SharedSaves` also pairs completed entries with waiting ones in order, and now checks their indexes. It costs a map entry for each write of a heap service, and a comparison for any other.

**Test.** `CommandsBesideWritesTest` runs imports, erasure, `for-each`, timers, messages, a consumer group, a restore and a switch against the three kinds of state on both stores, beside callers who check each answer. Its two heap cases fail without the fix. The other four passed at once.

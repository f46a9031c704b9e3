# A call that filled the heap ended exploration without a seed

**Found by** a tester of release 0.7, with `checks/bugs/user/runaway-call-ends-exploration-without-a-seed`.

**Showed as** `Terminating due to OutOfMemoryError`, exit code 3, and nothing saved.

**Cause.** `CallWatch` watched only the time, and could not stop a call that ignores interrupts.

**Fix.** A run's thread is a `Leash`, as a node's workers are. A call that has allocated 32 MiB while a third of the heap is live fails its seed, and is pulled. To let the error be thrown instead would hit the other seeds' threads as well.

**Test.** `SimOfOwnCodeTest.aCallThatFillsTheHeapFailsItsSeed`.

**Cost.** The watch ticks each 10 ms, and `understudy-simulation` depends on `understudy-runtime`. Only classes from `--classpath` can be stopped: not those of a JUnit test or of `--upgrade-from`. A sound call that takes over 32 MiB beside that much live heap fails too, and needs a larger heap.

# A heap write that left a state that cannot be saved was acknowledged

**Found by** a tester of services, as the general case of half a surrogate pair.

**How it showed.** A write put a null into a map. It was acknowledged, and the partition was never again checkpointed, copied or upgraded.

**Cause.** Nothing saved the state before the answer went.

**Fix.** The primary saves the state after a write that nobody has seen yet. If that fails, and did not before the write, the write fails as one that overflows its stack does: it is skipped through the log. A successor does the same for the writes that it inherits.

| Option | Verdict |
|---|---|
| Save after every write, whatever it costs | Saving for every read was [built and measured](../heap-replicas.md): at 200 KB a partition all calls took 1.8 s. Correct services would pay that for faulty ones. |
| Let nulls round-trip | Not built. `save` often copies with `Map.copyOf`, which throws at a null. And a `load` that throws at one would turn a state whose log is kept into a checkpoint that nobody can read. |
| Skip the write when a later sample fails | Its caller has the answer by then. |
| **Save within a budget (`SaveBudget`)** | Chosen. The log records the skip, and [which writes are checked](save-that-changes-the-state.md). |

**What failed first.** The budget counted only bytes. A tester's service deflated a 4 MB bitmap to a few KB in `save`, and fell from 500 writes a second to 80. A slow save now pauses the checks for ten times its length.

**Cost.** Up to 4 MB of saving a second on each loop, and twice that while only some writes are checked.

**Left open then.** In a state of over 1 MiB, or beyond the budget, the write is acknowledged, with the alarm. Only running `save` shows whether it throws, and that takes as long as the state is large. The log is kept meanwhile, so nothing is lost unless every disk is.

**Tests.** `HeapValuesTest`, in which the large state is expected to fail, and `SaveBudgetTest`.

**Ended** by [one write path](../one-write-path.md). Every write is now saved before it is acknowledged, and the large case of `HeapValuesTest` passes.

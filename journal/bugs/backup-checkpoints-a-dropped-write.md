# Backups checkpointed a write that their primary then dropped

**Found by** a tester of the fixes, on real processes, first under random faults.

**How it showed.** Both backups stopped with "holds a write that was skipped". If the primary then died, the partition waited for `resume`, which applied the dropped write.

**Cause.** A backup holds a write back until the primary has got past it, but a checkpoint ran all such writes first. That was rare until a checkpoint fell due after each 2 s of calls, at the same entry on every replica.

**Fix.** A checkpoint ends before the first write that is held back, and is put off if that gains nothing. Only a copy still runs them, since its receiver asks for an index.

**Cost.** A backup's checkpoint is a round trip older.

**Test.** `HeldWritesTest`.

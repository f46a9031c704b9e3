# The kit failed a sound service that erases its keys

**Found by** a tester of release 0.7, with `checks/bugs/user/kit-fails-a-service-that-erases-its-keys`.

**Showed as** "a call of the service was dropped (its key has been erased ...)" in 4 of 8 seeds.

**Cause.** The check accepted only drops for a backlog.

**Fix.** It accepts that drop too. The emulator does so only for a key at which it has seen an erasure applied. A real load cannot know that, since an operator may have erased the key.

**Test.** `KitExcusesTest.aWriteThatAnErasureDropsFailsNoRun`.

**Cost.** This check does not judge how long after an erasure a write is dropped.

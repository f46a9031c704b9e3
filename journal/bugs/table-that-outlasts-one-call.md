# A table that outlasted one call was never finished, and nothing said why

**Found by** a tester of release 0.7. A service filled a static table in steps for 7 s. Release 0.6 let the next call finish it. Now none of 75 calls was answered.

**Cause.** Each stop retires the classes, which is right, since nothing shows that a table is whole between its steps. The error said only that the call had run for too long.

**Fix.** It now also says that the static fields are empty again, and that a static initialiser has more time. The call is beyond `call_time`, and is still dropped. This costs nothing.

**Tests.** `StoppedCallTest.noPartitionAnswersFromAHalfFilledTable`, and `leads/table-that-outlasts-one-call-is-never-finished`, which now accepts that error.

# A value that the framework refused committed half a write

**Found by** a tester, on real processes. A post of 300 KB was stored and reached no member, as the manual did not name a message's limit. And a transfer's debit committed without its credit, when an older record's constructor refused a newer row.

**Cause.** Only a failure to parse bytes dropped a write. The limits of rows, timers, messages and events, a record's own check, and a value that cannot be encoded all passed for exceptions of the service's own.

**Fix.** One rule: a write that ends in any such refusal is dropped (`CutShort`). The limits share one function.

**Not chosen.** A class of exception of its own. Logs of earlier releases are run again, and their results hold the old class's name. A service may also catch the old one, and go on.

**What failed.** A second tester showed that I had missed events that cannot be encoded, and that an exception without a stack takes no note (`upgrades/unencodable-event-commits-half-a-write`, `upgrades/stackless-refusal-commits-half-a-write`).

**Tests.** `CodecTest.aRecordThatRefusesItsStoredValuesDropsTheWrite`, `MessageProgressTest.aWriteThatEndsAtALimitSendsNoneOfItsMessages`, `upgrades/large-message-commits-half-a-write` and `upgrades/record-that-checks-itself-commits-half-a-write`.

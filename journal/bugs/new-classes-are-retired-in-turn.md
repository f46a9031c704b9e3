# New classes were retired for what they cost to load

**Found by** reading the [rule for stopped calls](../stopped-calls.md) for costs that come again with each generation. No release had it.

**Showed as** this, on real processes, after one call had overflowed its stack:

| The service | Good writes that were dropped |
|---|---|
| Its static initialiser allocates 200 MiB, and `call_memory` is 64 MiB | 880 of 880 |
| A write needs 3,000 classes, which take over `call_time` to load | 1,360 of 1,360. It failed from the start, without a bad call. |
| Its static initialiser takes twice `call_time` | 10, in as many partitions |

**Cause.** The call that needs the new classes was charged for them, all but an initialiser's time. So it was stopped, which retired those classes too, until the method was refused. And a call that only waited was dropped, for an initialiser that had cost no call anything at the node's start.

**Fix.** `Leash` counts the loading of a class as it counts an initialiser, and counts their bytes as well as their time. The watchdog leaves both out when it asks whether to stop a call. In classes that replace retired ones, it also leaves them out when it asks whether to drop it.

Sending the waiting call back would free its partition. But each repeat would leave one more thread behind an initialiser that never ends, and eight of those end the node.

**What is left.** A table that a call fills, and that takes longer than `call_time`, is now never finished. Fill it in an initialiser.

**Tests.** `upgrades/costly-initialiser-after-a-stop`, `StoppedCallTest.butItIsNotDroppedForAnInitialiserThatAStopHasRepeated` and `WatchdogTest.noCallIsStoppedForWhatAStaticInitialiserKeeps`.

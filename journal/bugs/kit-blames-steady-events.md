# The emulator blamed a service that emits for ever

**Found by** a tester, with `checks/bugs/testkit/sim-blames-a-repeating-timer-that-emits`.

**Showed as** "a reader of the feed has stopped", in 3 of 8 seeds without a fault.

**Cause.** The end of a run waited for one instant at which every reader had the latest event. With a repeating timer that instant need not come.

**Fix.** The latest events are noted once, and each reader must reach or pass its own.

**Test.** `KitVerdictsTest.readersNeedNotOutrunATimerThatEmitsForEver`.

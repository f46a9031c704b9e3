# A service that took a clock could lose writes and pass `load` and `check`

**Found by** a tester who read the history check.

**Cause.** A real history lacks each write's time and randomness. So every contradiction became "undecided", which passed, if the service's constructor merely took a `Clock` or a `RandomGenerator`.

**Fix.** The model notes whether any write of the key asked for them, in any order that it tried. If none did, the contradiction is certain. If one did, the key is undecided, which [now fails](ok-with-nothing-read-back.md).

**Cost.** A right service whose answers depend on its clock fails `load` and `drill` as incomplete, until its scenario allows `undecided_keys`. `sim` knows the inputs, and decides.

**Test.** `CheckerTest.aLossIsCertainUnlessAWriteUsedItsTime`.

# Timers ran with swapped arguments

**Found by** a tester, on real processes. One node's version added a method that its timers called. The next version swapped two parameters, and was admitted.

**Cause.** The lineage kept codecs and no methods, though timers and messages store calls before they are enabled.

**Fix.** It keeps the writes of each version that has `Timers` or an `Outbox`, until they are enabled. A later version may lack such a method, and then its calls are put off. It may not change it.

**Test.** `WithdrawnMethodTest`.

**Cost.** The schema has one more part at its end, which e2c9c0e7 passes over. Versions that came and went under that release are not known.

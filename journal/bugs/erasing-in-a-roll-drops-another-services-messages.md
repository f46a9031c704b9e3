# An erasure during a roll deleted another service's messages

**Found by** a tester of release 0.7, on real processes.

**How it showed.** While a service was being added, 24 messages waited for it at their keys. The first service called `eraseKey()` for its own keys of the same names. The new service got 8 of the 24, and `failed` listed none of the rest.

**Cause.** An erasure counted as one of all services if it named as many as the node knew, and a node of the old version knew one. A waiting call that the node did not know also counted as the first service's.

**Fix.** Only the operator's erasure is one of all services, and it says so. A service's own takes what is known to be that service's, and a call of an unknown method is nobody's. `for-each` follows the same rule.

**Cost.** A waiting call of the erasing service's own new method stays too, and is delivered like any message on its way.

**Test.** `ErasureTest.aMessageThatWaitsForAServiceWhichTheNodeDoesNotKnowStays`.

# A long decimal was written and could not be read

**Found by** a tester of services, with a balance that was multiplied by 1.0001 in each of 260 calls.

The writes were acknowledged. A `Codec` row with the balance then failed at every read, and a heap checkpoint with it
halted each node at each start.

**Cause.** The limit on callers' decimals sat in the one reader that arguments, results, rows and state share, and the writer had none.
A sample of the state met the same exception within a second, and swallowed it.

**Fix.** The limit applies at the gate and to typed text only. The bytes are unchanged, so what was stored opens. A state that
cannot be saved for any other reason now raises an alarm at its first sample.

A seeded round trip over every type found two more: Java 17 cannot parse its own text of a decimal whose exponent is past an `int`,
and the keys `1.0` and `1.00` of a hash table became one. In JSON, `-0.0` became `0.0`.

**Old logs** state the digest 0 for a sample that failed. This build gets a real digest there, which would have stopped every replica, so 0 agrees with anything
and a failed sample now states 1.

**Tests:** `RoundTripTest`, and `HeapValuesTest`, which also opens disks that 6434e623 left in this condition.

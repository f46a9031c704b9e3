# `sim` read back another key than an incident's, and said "ok"

**Found by** a tester of the test kit. With a `long` key of 19 digits every read went to key 0, so a lost write passed.

**Cause.** A real key was used only if it had up to 18 digits. A negative `int` key was mixed with its own sign. A real call's `-0.0` was read as a decimal, which has no such value.

**Fix.** All three are kept as they are.

**Test.** `RealKeysTest`.

# A new constant committed half a write

**Found by** a tester, on real processes. A debit committed without its credit.

**Cause.** A failure to decode counted as the service's own exception. By reading, so did an exception inside the store, for which there is no test.

**Fix.** Both drop the write, and an unknown constant does even if it is caught. A service may still catch the documented exception for other bad bytes.

**Test.** `FailedCallsTest`.

**Cost.** A service cannot catch an unknown constant.

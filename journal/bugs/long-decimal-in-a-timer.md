# A timer with a long decimal ended every primary

**Found by** a tester, on real processes. They ended again after each restart.

**Cause.** Listing due work applied the limits on callers to a stored call, and threw.

**Fix.** Stored calls are read without those limits, so such timers run.

**Test.** `FailedCallsTest`.

**Cost.** None.

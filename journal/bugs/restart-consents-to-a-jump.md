# A crash counted as consent to a jump of all clocks

**Found by** a tester, on real processes. Each restart erased that node's partitions.

**Cause.** Heartbeats carried only wall clocks.

**Fix.** They carry the correction too, and only `accept-clocks` consents.

**Test.** `OneTimeTest`.

**Cost.** See [one time](../one-time.md).

# A command's last attempt hid why the others had failed

**Found by** `ForeignClusterTest`, which failed now and then on busy cores.

**How it showed.** A command that another cluster's manager had turned away for seconds ended with "no answer", and not with the two clusters' ids.

**Cause.** The last attempt has only what is left of the command's time, as little as 50 ms. Its silence replaced the reason of all attempts before it.

**Fix.** An attempt that the deadline cuts short leaves the earlier reason standing.

**Test.** `OperationsTest.aLastAttemptThatTheDeadlineCutsShortDoesNotHideWhyTheOthersFailed`, which failed with the same words before.

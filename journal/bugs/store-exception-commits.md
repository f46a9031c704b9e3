# An exception inside the store was committed as a call's result

**Found by** reading the code. No real store has been seen to throw one.

**Cause.** Only an `Error` that passed through `RowCall` failed the call. An exception looked like the service's own, so earlier changes stayed.

**Fix.** Whatever is thrown while the call is inside the store drops it, even if the service catches that.

**Test.** `StoreFailureTest`.

**Cost.** None.

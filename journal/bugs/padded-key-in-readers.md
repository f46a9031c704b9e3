# Readers of the key `00042` were told that it had no events

**Found by** a tester, with a service whose keys are numbers. Calls took the key as 42.

**Cause.** `watch`, `XREAD` and Java's `RemoteEvents` used the text as it came.

**Fix.** `watch` converts it as a call does. The other two refuse it and name the usual spelling, since their events would come under another key than was asked for.

**Test.** `KeySpellingTest`, `CallersTest.aPaddedNumberIsNotSaidToHaveNoEvents`, and `reports/padded-number-key-has-no-events`.

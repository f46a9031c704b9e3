# A stream of large writes put off every resend

**Found by** reading the fix for large writes on slow links, and shown against a scripted node that drops one call. We know of no way to make a real primary drop one.

**How it showed.** Beside a write of 100 KB each second, the dropped call was never sent again, and ended as `UNKNOWN`.

**Cause.** Each large write gave all calls on its connection another 15 s.

**Fix.** The 15 s count from the call's own attempt at the latest.

**Test.** `ClientTest.aForgottenCallIsSentAgainThoughLargeOnesKeepPassing`.

# On the last machine, timers and messages waited for a client

**Found by** a tester, on real processes. After 90 s, 7 of 12 timers had not fired.

**Cause.** A partition goes on alone once a write has waited 8 s, and only callers' writes counted. One that cannot commit did not even list its timers.

**Fix.** While going alone is on offer, `StrandedCalls` looks for a due timer or an outbox that is not empty. Those count as a waiting write, as do an offered batch and entries whose outcome is open.

**Test.** `MessageProgressTest`.

**Cost.** Such a partition now rests on one disk with no client asking for it. `min_copies = 2` still forbids that.

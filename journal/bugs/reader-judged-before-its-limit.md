# The check of events judges a reader before its time is up

**Found by** exploration. Seed 2100042324 says that a reader of the feed has stopped.

**Cause.** The checker is at fault. At the end of a run it gives readers 30 s to catch up, and stops waiting once none is behind. A reader that had dawdled was told that
its cursor was too old, and for that moment had no place. That ended the wait after 2.5 s. Its next note was already on the way, and put it back at its old place,
from which it had just asked for more. The checker read that note and objected. The reader caught up 10 ms later.

**Fix.** `Settling` waits on if the last notes undo what ended the wait. The limit and the objection are unchanged, as in its wait for messages.

**Test.** None but the seed, since the two notes must fall in neighbouring windows of the emulator.

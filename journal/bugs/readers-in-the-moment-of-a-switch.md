# Two races of readers with a switch to a standby

**Found by** a tester, by reading. Neither was reproduced, and neither has a test of its own.

- `feedNow()` asked again only if its reads failed. Had the client moved to more partitions just before them, it gave the old number of cursors, of the wrong keys. It now asks again whenever the number has changed.
- A wait kept its last look at the old cluster, so `XREAD BLOCK` could say "nothing new" before the new one had answered. A move now breaks its pushes.

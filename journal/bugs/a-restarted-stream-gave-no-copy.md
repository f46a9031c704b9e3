# A restarted stream gave no copy, and so could not commit

**Found by** exploration, at the 179th seed with streams. After a `recover` the only member rebooted, and writes waited over 15 s. Its stand-in was told again and again that it had "no state that is recent enough".

**Cause.** A stream's replica starts with its commit point at the state's high position, and its state at the low one. Entries were applied only when the commit point rose, which is enough for a lone partition, where the two are equal. A stream gives no copy before it has reached the high position, and nothing could commit without that copy. With `min_copies = 2` the wait had no end.

**Fix.** A replica whose state is below its high position replays at its start.

**Test.** `TornStreamsTest.aRestartedLastMemberGivesACopyBeforeAnythingCommits`, seen to fail.

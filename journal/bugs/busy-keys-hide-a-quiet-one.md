# Busy keys hid a quiet one from `XREAD`

**Found by** a tester. Behind 200 keys with a backlog, a quiet key's one event came in the 18th reply.

**Cause.** Keys were read in the list's order, each with a full page, until the reply had 4 MiB.

**Fix.** The first pages of all keys share 1,000 events. Further pages stop at half a reply while any key has yet to answer. The reads begin at a random place in the list, in case the first pages alone fill a reply.

Going on where the last reply ended was not enough: it takes five replies here, and nothing in a pool of connections. Reading full pages and trimming them would read up to 1.3 GB for one reply.

**Cost.** With many keys, a burst on one takes a second read.

**Tests.** `XreadTest.busyKeysLeaveRoomForAQuietOne` and `callers/busy-keys-hide-a-quiet-one-from-xread`.

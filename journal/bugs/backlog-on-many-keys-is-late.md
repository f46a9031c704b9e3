# A backlog on many keys was refused as late

**Found by** a tester of the rule for late writes. Of a backlog on 200,000 keys whose newer part came first, the older writes got `REFUSED LATE`, though each was the only one of its key.

**Cause.** A connection could take a ninth of the room for its keys' dates at most, and far less beside old connections, which never gave any back. Further keys shared one date.

**Fix.** A connection may take all of the room. When that is full, the oldest that holds much merges its dates into one, since resends come as a connection begins.

**What remains.** To tell a late write from the only one of its key takes memory for each key, so some bound must stay. Beyond it the gateway refuses, since the other choice is a silent inversion. `AFTER` needs no such memory.

**Tests.** `KeyDatesTest` and `callers/backlog-on-many-keys-is-late`.

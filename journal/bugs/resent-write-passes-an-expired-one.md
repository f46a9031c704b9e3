# A resent write passed an expired one

**Found by** an independent reading of a checker that had been loosened. It was new since e2c9c0e7.

**Showed as** a write that ran on a new connection, behind one of its key that had got `UNKNOWN` and never ran.

**Cause.** Closing a key to everyone had let one client with a slow clock shut out all others, so it was dropped at feature level 2. Only the connection that met the expiry then knew of it.

**Fix.** The partition closes the key again, up to the moment of the expiry, and only to writes whose `Condition` says that they may be resent. They get `REFUSED LATE`.

**What failed.** Closing at every expired copy. Seed 1112, one of 550, had a stray copy of an answered write expire, and a whole backlog that was in order got refused. Now the gateway closes the key, with one more attempt before it tells of the expiry (`WriteOrderTest.anExpiryThatNoGatewayHearsOfMakesNoWriteLate`).

**Cost.** That round trip. Another client gets a false `REFUSED LATE` if it makes an id, connects afterwards, and a write on that key expires in between. A repeat under a new id passes. There is no margin for a fast clock, since a margin would shut out clients that connect for each write.

**Tests.** `WriteOrderTest.theRestOfAnExpiredWritesPipelineIsLateOnANewConnectionToo`. `OnceAndInOrder` has its strict rule back, and 150 seeds of `GatewayUnderFaultsTest` passed.

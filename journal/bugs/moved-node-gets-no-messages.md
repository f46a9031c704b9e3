# A node at a new address got no messages

**Found by** a tester, on real processes. A node that had once shared a partition with the sender restarted at another address. Messages for it never arrived, and `status` was clean.

**Cause.** Mail preferred the addresses that the managers had sent for peers. Nobody updates those of former peers. Loads that send from all to all hid it, since a connection serves both ways.

**Its twin** showed when the test swapped two addresses. A connection was kept though another node greeted, whose answers then kept it open. The relay of clients' calls lacked that check too.

**Fix.** Mail goes by the routes, which a search corrects. Both connections end if another node greets.

**Tests.** `MessageProgressTest.messagesFollowAFormerPeerOrNodesThatSwapTheirAddresses` and `stalls/moved-node-gets-no-messages`. The relay's check has no test of its own.

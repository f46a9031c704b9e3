# A takeover beyond a cut could stop a healthy partition for any time

**Found by** a tester of [the fix that let a try run on](long-kept-log-strands-writes.md), before its release (`leads/node-cut-off-while-it-fetches-keeps-the-partition`, `leads/takeover-on-a-slow-link-stops-a-healthy-partition`).

**How it showed.** A former lost the managers while it fetched a keeper's log. The partition then served nothing, although its last node, the keeper and the managers were well. Release 0.7 was back after 2 s. And on a link of 16 Mbit/s, a fetch of 60 MB kept writes waiting for 35 s.

**Cause.** A try lasted while the former's last report said that it was fetching. A node that the managers cannot hear never takes that back, and nothing else bounded the try.

**Fix.** A try takes at most 10 s. The last node then serves for about 5 s, before any other begins. A former that was cut short is tried again, and goes on from what it has fetched. Any other still has only one try.

**Cost.** A long fetch takes half as long again, and calls wait for two thirds of that time. A second former's try comes 5 s later than it did.

**Tests.** `LogKeeperTest.theLastNodeServesBetweenTheirTries` and `oneThatLosesTheManagersWhileItFetchesGivesThePartitionBack`.

# A node with seconds of backlog kept its primaries

**Found by** the cases `zone` and `zone+noise` of `checks/bench/waits`, and on real machines at the same time.

**How it showed.** After a zone's loss, two survivors were 100% busy and two 65%. Writes waited 1.5 s and more with each second, and no primary moved.

**Cause.** There were three.

1. Clients and [shares](../shares.md) keep a node's own queue at 100 to 200 ms. The rest waited in the clients, where the node did not look.
2. Beside peers that were 70% busy, any queue at all counted as chance.
3. A stop of the machine counted as the work of whichever partition was running. The slow node so seemed to have more work than its peers, and each step gave away one such partition and took that for enough.

**Fix.** A node counts the age of the writes that come, chance explains at most 150 ms, and a long call counts only as far as its partition has had others. [The journal](../one-rule-for-slow-machines.md#the-queue-in-the-clients) has the figures.

**Tests.** `SlowMachineTest.itIsAlsoRelievedBesideBusyPeers` fails without the second change. `soIsOneWhoseQueueStandsInItsClients` fails without the first.

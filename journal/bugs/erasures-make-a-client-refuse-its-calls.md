# Erasures made a client refuse most of its calls

**Found by** a tester of the [new fences](../erasure-fences.md), before their release. With a time-out of 10 s and 200 erasures a second, 4,857 of 8,000 writes failed on a healthy cluster (`flows/erasures-make-a-client-refuse-its-calls`). Each erasure was also logged as a slow call that blamed the logs' syncs.

**Cause.** The node held the answer for 2 s. A client takes an answer that is slower than a tenth of its time-out for a queue, and narrows its window, down to four calls. The held calls then filled it.

**Fix.** The node answers at once and says for how long to hold the result, which the client does. So the wait is in no window, share or latency. To leave such answers out of the window's samples would not have been enough, since the calls would still fill it.

**Cost.** One more small message for each erasure. A result that has come is given after its wait even if the call's time-out is shorter. Clients of 0.7 and relayed calls still wait at the node.

**Tests.** `ErasureTest.theirWaitIsNotTakenForAnOverload`, `aClientThatClosesDuringTheWaitReportsNoSuccess`.

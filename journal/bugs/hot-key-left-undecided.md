# The check left the busiest keys of real runs undecided

**Found by** benchmarks of `full-inboxes.toml`, which then failed as incomplete. It repeats in 30 s on four cores with 600 users.

**Cause.** A pipelining client gets its answers in batches, so their order hardly tells how two clients' calls were interleaved. The search that followed each client's own order
only preferred it: a write that was put off past its client's next append cost nothing, and such prefixes crowded the true one out.

**Fix.** That search now tries only orders in which each write stays between its client's neighbouring appends (`Turns`), and it runs first. An order that it finds is checked against
every answer and time as before. If it finds none, the other searches follow, so nothing is accepted that was not, or could not be, proved.

**Were the answers right?** Yes. Four runs on real processes were recorded, and the four busiest keys of each were checked again.

| Run | Undecided before | Of the four keys, ordered now | Longest search |
|---|---|---|---|
| 600 users, 2 clients with 2,048 calls open each | 2 | 4 | 0.6 s |
| 100 users, with kills, a pause and refusals for overload | 3 | 4 | 0.3 s |
| 100 users, 8 clients, the memory store | 2 | 4 | 1.4 s |
| 20 users, 2 clients with 30,000 calls open each | 13 | 4 | 4.5 s |

**What is left.** A wrong count on such a key may come out as undecided and not as certain. The run fails either way.

**Test.** `InboxJudgeTest.ordersAKeyWithHundredsOfPipelinedRequestsThatAreAnsweredInBatches`. The test after it compares the verdicts on spoiled histories of that shape with the inbox's own class.

# Four limits of ids and time-outs, and why they stay

None gives a wrong answer or applies a write twice.

**A large result does not last the whole window.** Only its caller can say that a result is no longer needed, and a UUID's maker never does. At 100 writes a second of 100 KB each, five minutes are 3 GB for one partition. So a bounded table must forget results or refuse writes. Refusing would hold a partition to 16 MB in five minutes, or one such write in two seconds, and break the promise of progress. It forgets the result and keeps the id, so the retry is told `UNKNOWN` and does not run.

**Fresh ids expire after the clocks go back.** A fresh id and a forgotten one [carry the same time](bugs/stepped-clocks-expire-fresh-ids.md). A running cluster no longer follows such a step by itself. It takes `accept-clocks`, or a restart of all nodes.

A review proposed that an id expire only by logged time that has passed, and never by a wall time once seen. But logged time belongs to ids that the partition has seen, and the question is about one that it does not hold. Take two histories that differ only in whether id X, dated T, was applied ten windows ago. The table is bounded, so some such pair leaves the same table. The clocks go back to T, and X arrives. To run it is right in one history, and runs a write twice in the other. A filter over forgotten ids only postpones that, until it is full. So the choice is between an error that says how long it lasts and a double write in silence, and the error stays.

**A cold cluster refuses calls with a time-out of 1 s.** Its first answers take [most of that second](shares.md#the-result) on one core. No call may begin after its deadline, so those behind them must be refused. That is retryable, and far inside the 15 s.

**Redis clients that fill their sockets time out.** A command waits for the backlog ahead of it, in its sender's socket. The gateway could shorten that only by refusing commands, which later ones would then overtake, or by closing the connection, as the client's time-out does already. Nor does the protocol tell it that time-out.

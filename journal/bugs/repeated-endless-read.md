# A repeated endless read stalled its partition

**Found by** the audit's `nagging_reader`, with a heap service.

**How it showed.** While one caller repeated a read that never ends, others' reads of that partition waited 23 s.

**Cause.** Each repeat had the partition for the whole `call_time`. A heap service's calls pass through the partition's queue more than once, and met a repeat each time.

**Fix.** After a read has run out of time, its partition drops the same command at once for twice that limit, in either kind of service.

With it, `nagging_reader` on the heap passed, with a longest wait of 10.8 s. Through a gateway, on two cores of a busy machine, it failed with waits of up to 17.2 s.
The five that it listed began at the power loss that ends the episode, so they may be of the restart. That was not traced. Each ran once.

**Cost.** A read that was slow for a passing reason also fails for those 10 s.

[Endless reads whose arguments differ](endless-reads-with-other-arguments.md) came later.

**Test.** `SlowCallTest.aReadThatHasJustRunOutOfTimeIsNotRunAgain`.

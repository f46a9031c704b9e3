# Many clients keep their backlog after an overload of slow calls

**Found by** exploration: seed 3000000796, with 16 clients on 300 partitions. Latency was normal only after 4.1 s.

**Cause.** A client gives up only calls that wait for their turn, and not those behind a failure. Two things passed for a failure: a link with no answer for 250 ms, which is usual with a small share of a long queue,
and a partition whose call had been sent back in the first flood, and which had had no turn since.

**Fix.** A link with a share may be silent for a round trip more, and such a partition counts as waiting. Seven seeds then settled in 0.54 to 0.67 s. The two parts were not tried apart.

**Test.** `OverloadScenariosTest`.

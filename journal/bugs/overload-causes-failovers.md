# Overload alone caused failovers

**Found by** benchmarks that ran with no fault and still reconfigured partitions.

**How it showed.** In the emulator, six nodes get four times the work that they can do, for 6 s. As they worked it off, one was declared silent in 4 runs of 10, and 120 of 240 partitions changed.

**Cause.** Every node's turns grew to about a second, and heartbeats wait for a turn's end. Patience grows with the gaps that a node sees, but on a clock that leaves out its own long turns, so it saw none.
The first node to catch up then complained of one that was still in its last long turn. Moves for load, the first guess, played no part.

**Fix.** A node that has had two late ticks in a row allows its peers three times as long, within the usual limit of four suspicion times. A freeze makes only one tick late, and changes nothing. None of 40 runs had a failover.

**Cost.** An overloaded node complains of a paused peer after up to 2.8 s. A dead or unreachable one is found as before.

**Long turns.** A turn was bounded by bytes and not by time, so turns of over 2.8 s still passed for silence (`SaturationTest.turnsOfSeveralSecondsCauseNoFailover`). Now, once a turn has taken 50 ms, each connection delivers one more frame and keeps the rest for the next turn.

**What remains.** That made the test pass for its one seed, by luck: a few commits later it failed for each of eight, just after a node had been judged saturated. A turn still handles at least one whole frame of each connection, and on machines 200 times too slow a frame of moved roles is probably seconds of work. Letting patience follow a node's own turns up to 10 s did not help: all of six seeds still failed. The test is expected to fail. The benchmarks' logs were not kept, so this need not be what they met, and the collapse of one ten-minute run is unexplained.

**Test.** `SaturationTest.anOverloadAloneCausesNoFailover`, of whose four seeds three failed.

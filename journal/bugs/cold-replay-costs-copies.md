# A cold node's replay had its partitions copied

**Found by** the emulator's `scenarios/waits/restarts.toml`.

**How it showed.** Restarting three nodes in turn, each with its disk, made 156 full copies, and writes waited up to 1.8 s.

**Cause.** A replay was paced by bytes, for a loop with compiled code. A cold and busy one spent seconds in one turn, was given up as silent, and began again. It was still no member when the next node left, so stand-ins took copies.

**Fix.** Replicas that are catching up apply for 10 ms, and then let the loop take a turn. A node for which that lasts counts as behind, so it is not admitted yet. A slow node used to fail its trial by falling silent, and now does after 12 s.

**Tests.** `BalanceByWaitTest.aColdNodeThatReplaysMuchIsNotGivenUp`.

**Cost.** None was seen. Real nodes took no copy before either, as a write costs their loops a hundredth of that scenario's price.

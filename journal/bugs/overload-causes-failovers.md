# Overload alone causes failovers (open)

**Found by** benchmarks that ran with no fault and still reconfigured partitions.

**How it shows.** In the emulator, six nodes get four times the work that they can do, for 6 s. As they work it off, one is declared silent, and 120 of 240 partitions change.
At twice their capacity nothing changes, and at eight times three nodes are declared silent. In all three runs, waits were under 40 ms again within 8 s of the overload's end.

**Cause.** The managers' events show verdicts of silence, and no moves for load, which were the first guess. By our reading, a turn is bounded by the bytes that it reads and not by time, and heartbeats wait for its end.
The emulator does not bound it at all, so this need not be what the benchmarks met. Their logs were not kept.

**Not fixed.** Left to try: end a turn's reading from clients after a set time, in the runtime and in the emulator. The collapse of one ten-minute run is still unexplained.

**Tests.** `SaturationTest.anOverloadAloneCausesNoFailover` is expected to fail. `anOverloadEndsOnceItsBacklogIsWorkedOff` passes, and did before.

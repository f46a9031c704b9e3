# The check of stored states gave a whole block one minute

**Found by** the tester of [the check of a new node](new-node-with-a-lossy-load.md), with `leads/many-sound-states-stop-a-new-node`.

**Showed as** a node on an empty volume that exited after 65 s, saying that its jar would drop writes. The jar was sound. Its `load` took 10 ms, and the partition had 4,000 small states.

**Cause.** The minute after which a `load` counts as stuck was for all the states of a block, and in `check-service` for those of a batch. A node that now serves during its check also kept the thread of merges and copies for that long.

**Fix.** A node checks in turns of 50 ms, and the minute is for one turn. In `check-service` it is for one state.

**Cost.** One more reading of the clock for each state.

**Test.** `WriteRehearsalTest`. The change to `check-service` has no test of its own, since it would take over a minute.

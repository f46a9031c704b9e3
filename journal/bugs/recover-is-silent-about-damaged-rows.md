# `recover` did not say that its copy was damaged

**Found by** exploration, seed 850101122. By reading, release 0.7 has it too.

**How it showed.** The only whole copy was on a node that had lost power. The dry run offered a former member's copy, and named only the writes after its last entry as lost. That node had raised an alarm about a damaged block, which held earlier rows. Calls for them failed from then on, and the partition's timers never fired. The whole copy was set aside as `given-up-2` when its node returned.

**Cause.** A `Holding` said where a state ends, and not whether it can be read. The node's reports did not help, since they leave out a state that is shelved for a copy.

**Fix.** A `Holding` says whether the state, shelved or not, has rows that the node cannot read. The dry run then warns that earlier writes may be lost too.

**What is left.** The node must have met the damage since it started, and the state must be in use there. `recover` does not read the copy through, and does not prefer an older, whole one.

**Cost.** A last field in `Holding`.

**Test.** `DamagedRowsTest.recoverSaysThatItsCopyLacksRows`. It does not cover a shelved state.

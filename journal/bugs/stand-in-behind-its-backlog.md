# A node that had just returned could not stand in before it had caught up

**Found by** a tester of replication, on real processes. One node missed 600 MB and returned, and 3 s later another was killed. On links of 200 Mbit/s small writes waited 23 s, as they do on 6434e623.
A node that had missed more than the log keeps stood in within 0.2 s.

**Cause.** A former always went on from the end of its own log, and was admitted only once it had all that followed. It made progress, so nothing dropped it or named another.

**Fix.** Once a write has waited 6 s for a second machine, one learner that has been catching up for 3 s is treated as if the log had been trimmed. It [shelves](discarded-before-the-copy.md) what it has, logs from the commit point, and takes a full copy.
The tester's longest wait is now 6.4 s.

**Why not at once.** Most backlogs take less than that, and a full copy takes longer, during which only the primary and the absent member have the whole state.

**Where it does not apply.** While the only other member is itself still copying, a former may be the one node that can complete that member's log. It then keeps catching up, however long that takes.

**Cost.** A full copy for each partition whose backlog outlasts the 6 s.

**Tests.** `StandInTest.aFormerThatHasMissedMuchStandsInWithoutIt`, and `oneThatCatchesUpInTimeNeedsNoCopy`.

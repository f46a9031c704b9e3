# A recovery that meets a very slow disk misses the 15 s

**Found by** the [rule for witnesses](../one-rule-for-witnesses.md). `slow-stand-in-after-a-recovery.toml` held in all of 48 seeds on 31de97cf. With the rule,
1 to 6 of its 24 seeds failed, depending on the operator's timing. All broke P4, except one that went on alone beside the slow machine.

**Cause.** One member is wiped while the other loses power. Those partitions used to go on unaided, and now wait for `recover`. The recoveries, and the crashes that
the emulator draws after each, then meet a disk that takes 800 ms for a sync. Of seeds 0 to 200, 32 fail, in two ways.

*The slow node must stand in, and flushes first* (5 of the 12 seeds that were sampled had no restart on the slow disk).

- It waits for a new flush of each store that has erased anything, even if it deleted this partition 15 s ago. The primary drops it after 2.8 s and then 5.6 s,
  and each new attempt asks for another flush.
- `HeardVersion` starts a write of two syncs up to every 200 ms, whether or not the last has ended. The emulated stores' flushes share that lane. In seed 7
  the stand-in had still not acknowledged 16 s after it deleted its copy.

*The slow node restarts, and is a witness.*

| Step | Takes |
|---|---|
| It opens its log: 3 syncs | 2.4 s |
| It opens three emulated stores: 2 syncs each, on one lane. Real stores open otherwise, and were not measured. | 4.8 s, at times 7 s |
| It still counts as mute for its last boot's probe, so a learner with no state is appointed first (seeds 6 and 17) | 1.6 to 2 s |
| The fence and the opening | 3 to 4 s |
| The primary refuses writes as stuck, so the client's window has to double from a few calls, at 1.6 s a round (seed 24) | 6 to 10 s |

**Not fixed.** These changes were tried, each on top of the rows above it. None was measured alone, and other work changed the timing in between.

| Change | Failures in seeds 0 to 100 | 0 to 200 |
|---|---|---|
| None | 15 | 32 |
| Any flush that covers the partition's last erasure will do, and one serves all of a stand-in's attempts | 17 (to 99, with fewer probes by `DiskWatch`) | |
| Registering ends muteness, and a primary is stuck only if it has also answered no write lately | 9 | |
| `SealedFile` has one write in flight and syncs its directory once, and a client reopens its window after a standstill of 2 s | 2 | 12 |

Two more gained nothing on top of those: no probe while a sync is under way (12 of 201), and a first patience with the disk that follows from the syncs of the start (21).
All are in commit 397a4355, and left out, since seed 11 still fails, and they change what guards a recovery and an overload with no tests of their own.
In seeds 11 and 86 the restart alone takes 9.6 and 7.2 s, so that is what to shorten next.

**Test.** `OpenScenariosTest.aSlowStandInServesInTimeJustAfterARecovery` runs the unchanged scenario, and is expected to fail. `…LongAfterARecovery` runs a copy
with a kill for that power loss, in which the partitions go on unaided as they did.

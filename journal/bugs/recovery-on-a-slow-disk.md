# A recovery that meets a very slow disk misses the 15 s

**Found by** the [rule for witnesses](../one-rule-for-witnesses.md). `slow-stand-in-after-a-recovery.toml` held in all of 48 seeds on 31de97cf. With the rule,
1 to 6 of its 24 seeds failed, depending on the operator's timing. All broke P4, except one that went on alone beside the slow machine.

**Cause.** One member is wiped while the other loses power. Those partitions used to go on unaided, and now wait for `recover`. In the three seeds that were traced,
the recoveries and the crashes that the emulator draws after each came within seconds of a disk's slowing to 800 ms a sync. In a fourth, the slow stand-in did
not acknowledge in time, probably because it had to flush the history that was given up.

**Not fixed.** It would need fewer syncs in a restart and a failover.

**Test.** `OpenScenariosTest.aSlowStandInServesInTimeJustAfterARecovery` runs the unchanged scenario, and is expected to fail. `…LongAfterARecovery` runs a copy
with a kill for that power loss, in which the partitions go on unaided as they did.

# The audit with streams failed now and then, since a member had just been left out

**Found by** CI, whose job `audit` failed after 450 s and kept no record. That run's cause is therefore inferred, from runs that failed alike.

**How it showed.** The job's two audits ran again and again on 9de217941, four at a time, on a machine with three to six times too much work. The one without streams passed 8 of 8 runs. The one with `streams=4 regroup=3` failed 2 of 22, neither with CI's seed, after 449 and 450 s where it usually took 160 to 230. Both broke off after `lose_two_disks`: 60 of 240 partitions waited for `recover`.

**Cause.** The episode before restarts a node. That node was still cold, so it was late: the managers' log has "loses its primaries, since its peers find it late", and drops of a member, in the last second before the power failed. The two members that were left then lost their disks. The node that was left out was up, but could not know that it had every write.

**Fix.** [Leaving out is off](leaving-out-ignores-zones.md) unless it is asked for. The audit is unchanged, but for `old_damage`, which no longer freezes the managers to keep its slow node a member. The last lines of `.ci/run` now name a failed job's check and cause, and the folder with its record.

**Afterwards** the audit with streams passed 35 of 35 runs, and the other 3 of 3. That proves less than it seems: the two failures came in the same seconds of a peak of load, and the later runs were three at a time.

**Test.** `KeptMembersTest.byDefaultNoMemberLeavesForBeingLate`.

# A heap partition went on from replicas that contradicted a read

**Found by** the audit.

**How it showed.** A write that returns nothing left another state on the primary than on both backups. A read showed it, and the primary died within a second. The partition went on with an alarm, and the same read gave another answer.

**Cause.** A read may use the system clock, so a read that differs proves nothing. Only a sample does, and none had been taken.

**Fix.** The primary logs a sample just before a logged read, and the read's answer waits for the check that states both. Backups that differ then stop, and the partition waits for the dead primary or for `resume`. Later reads of the same state need no logging.
Such samples do not make a replica forget which methods are erratic, or a read that uses the clock would raise more false alarms.

**Cost.** Up to 4 MB of sampling a second for each loop that leads, on every replica. A service that is not deterministic now stops where it went on.

**Left open then.** A state of over 1 MiB, or a read beyond the budget, gets no sample: [one for every read](../heap-replicas.md) made all calls take 1.8 s. Without it, a correct service whose read looks at the hour and a service whose states differ leave the same logs, and the first must not wait for an operator.

**Tests.** `HeapReplicasTest.whatWasReadFromTheDeadPrimaryAloneIsNeverContradicted`. `norIsWhatWasReadFromALargeState` is expected to fail.

**Ended** by [one write path](../one-write-path.md). The successor now has the rows that the read saw: `HeapReplicasTest.whatWasReadFromADeadPrimaryStaysThoughNoOtherCodeWouldHaveGivenIt`.

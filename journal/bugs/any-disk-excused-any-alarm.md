# The checks hid what they could not pass

**Found by** a reading of [the changed tests](../changed-tests.md).

| Concession | Now | Test |
|---|---|---|
| One harmed disk excused every alarm of every process. | An alarm about a process's own disk needs harm to that disk, and one about damage needs flipped bits. One about forgetful managers needs a harmed manager, a copy of another history needs a rollback or a `recover`, and a gap has no excuse. | `AlarmsTest` |
| No seed drew backups. | A quarter do. | `ExplorationTest.someSeedsMakeBackups` |
| Tests skipped themselves without Node's packages, redis-py, redis-tools or Chromium. | `.ci/check-skips` fails CI then. Two tests still skip on a file system without direct I/O. | |
| The audit left out or excused cases that failed. | `checks/audit/known-issues` runs them with no excuse. It is not in CI, since their timing is real. | |

**Left.** Alarms about a partition or the managers' group, such as "unavailable", are still excused by a harmed disk on any machine. Most of them name no partition.

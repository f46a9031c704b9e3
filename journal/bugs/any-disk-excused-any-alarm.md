# The checks hid what they could not pass

**Found by** a reading of [the changed tests](../changed-tests.md).

| Concession | Now | Test |
|---|---|---|
| One harmed disk excused every alarm of every process. | An alarm about a process's own disk needs harm to that disk, and one about damage needs flipped bits. One about forgetful managers needs a harmed manager, a copy of another history needs a rollback or a `recover`, and a gap has no excuse. | `AlarmsTest` |
| No seed drew backups. | A quarter do. | `ExplorationTest.someSeedsMakeBackups` |
| Tests skipped themselves without Node's packages, redis-py, redis-tools or Chromium. | `.ci/check-skips` fails CI then. Two tests still skip on a file system without direct I/O. | |
| The audit left out or excused cases that failed. | `checks/audit/known-issues` runs them with no excuse. It is not in CI, since their timing is real. | |
| Five fixes had no test that fails without them. | Four have one, with an entry in `checks/planted/undone/`. The learners' 0.5 s went with their mechanism. | `NewConfigurationTest`, `RebuildTroublesTest`, `DecisionsTest.aFormerThatWasDisplacedLetsTheOtherHaveATurn` |

While writing the test for displaced formers we saw that a former can be appointed and displaced within 0.1 s, which counts as its turn. With two members that yield at once and in step, one former never got longer. We have not seen that in a cluster.

The alarm that partitions have no member needs a partition without one, and that of a copy out of reach needs a stand-in or a harmed node in the partition that it names. The other alarms about partitions are still excused by any harmed disk.

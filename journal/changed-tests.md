# A second reading of changed tests

**Problem.** A test that changes together with its code can hide a regression. So someone who wrote none of the changes since `4871a9af` read the diff of the existing tests, checkers,
scenarios and planted bugs, and compared the names of all test methods before and after. 34 names had gone. The verdicts are model-labelled.

## Weaker, and restored

All of these went with the tests of the RocksDB store, though they say nothing about RocksDB.

| Check that had gone | Now in | Result |
|---|---|---|
| Damage that a merge finds costs only its own partition | `DamageTest` | Holds. |
| A flush that fails is made up for | `DamageTest` | Holds. |
| No file is deleted, wherever its list is cut short (one length was left) | `DamageTest` | Holds. |
| Half of the flipped bits aim at a file's end, and a damaged state answers nothing | `DamageTest` | Holds. |
| An idle store flushes its last change within 21 s | `StoreContractTest` | It takes up to a minute, by design, and the test now says so. The log holds the write meanwhile. |
| The cache keeps what is read, beside a stream of writes | `BlockCacheTest` | **Failed.** Its hash was one product, so evenly spaced blocks shared few sets: 442 misses in 40,000 reads. With a second round there are under 40. The old cache had none, which one with four slots for each block cannot promise. |

## Open bugs that had lost their marks

| Test | Verdict |
|---|---|
| `OverloadScenariosTest`, slow calls | Two causes are fixed, but the symptom remains: seed 3000000796 settles after 4 to 6 s, and after 3.4 to 4.4 s on `4871a9af`. It has a marked test and a row again. The cause is not traced. |
| `only-whole-copy-hangs` | Hidden, not fixed: 3 of 600 seeds before, and none of 1,500 now. Nine variants of it did not show it either. The known issues say so. |
| `recovered-on-lossy-links` | Unmarked before too. About one seed in 100 fails, so a change of timing can bring one among its 40. The known issues say so. |
| The lossy archive, the full cluster, the two slow disks | Their marks stand. Each now runs enough seeds that timing will not hide it: 7 of 8, 6 of 6, 4 of 24 and 19 of 40 fail. |

## As strict, or gone with their code

| Change | Verdict |
|---|---|
| `StoreContractTest`, `StoreHistoryTest`, `GroupOrderTest`, `WriteBackOfIdsTest`, `SpaceDraw`, `ReleasedClusterTest`, `DenseFailoverTest`, the chat's `kill.toml` | The same assertions or tighter ones. The store's own tests no longer touch a real file system, which is left to the tests on real processes. |
| `ThrottleTest`, `SweeperTest`, `StoreDirectoriesTest`, `MovedDirectoryTest`, the rest of `CachedRowsTest` and the old `DamageTest`, the store's `StoreFaultsTest`, and cases of `NodeStatesTest`, `ChildArgumentsTest` and `WorkersTest` | Gone with their code. `SpaceTest` and `MigrationTest` have what still applies. |
| The stories in `StoreFaultsTest`, `WorkersTest` and `SlowWorkerTest` | The same limits and seeds. The faults now hit the real store. |
| `RecoverTest` | Three stories are staged anew, with the same assertions. |
| `CallsTest`, `NetworkTest`, `BacklogTest`, the client's `OverloadTest` | They follow the share from bytes to calls. `BacklogTest` now tells the client its share, so it no longer shows how a client does against an older node that only refuses. |
| `MessagesOnce`, `Settling`, `Deployment`, `ModelJudge`, `HintedOrder`, `Checker` | Stricter: fewer excuses for a full backlog, and calls that throw or read the clock are judged. |
| `ArchiveCheck` | Stricter. It skips a comparison only across a trimmed gap, where it used to stop for good. |
| `Alarms` | One more excuse, for a new alarm, and only where a disk has a size. |
| Marks removed in `GoingAloneTest`, `RebuildBesideAnEmptyLearnerTest` and three cases of cuts | Each has a fix. A node still registers only once its store is open, but that now takes one sync. |
| Planted bugs, the audit | They follow moved lines and renamed files, or add checks. |

## The rebuild's rule for an empty voucher

It [could lose a write](bugs/rebuild-beside-an-empty-learner.md), which is fixed. Of three stories in which only a voucher's proof shows that all disks were restored, one served without the write, and waited with the rule undone.

# A store whose list of tables is cut short deletes its later tables

**Found by** following a tester's lead, in a unit test on RocksDB. **It is not fixed.**

**Cause.** RocksDB takes a `MANIFEST` that ends early for one that a crash left, opens the earlier state, and deletes the tables that it does not list. The node then
replays its log or takes a copy, so nothing is lost unless this was a partition's last copy and the log no longer reaches back.

**Why it is hard.** Unlisted tables are also what every crash during a flush or compaction leaves. Left to try: link them into another folder before opening, and
delete that once every partition's state is found to reach its log.

**Test,** expected to fail: `DamageTest.tablesWhoseListIsCutShortAreNotDeleted`.

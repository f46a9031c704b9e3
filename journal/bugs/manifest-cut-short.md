# A store whose list of tables was cut short deleted its later tables

**Found by** following a tester's lead, in a unit test on RocksDB.

**Cause.** RocksDB takes a `MANIFEST` that ends early for one that a crash left, opens the earlier state, and deletes the tables that it does not list. That lost data if
this was a partition's last copy and the log no longer reached back. A store with a missing table also lost its unlisted ones before it was set aside.

**Fix.** The store is first opened read-only, which deletes nothing. If it has unlisted tables, all its files are linked into `store-damaged-N`. Only the log can tell
a crash from a cut, so the node then says whether every state reaches its log. If so the links go, and otherwise they stay, with an alarm.

A tester then killed a node while it copied onto a new disk, and got the alarm: such a node is a learner and also a lost former, and only plain learners were excused
(`NodeStatesTest.aNewDiskThatAwaitsItsCopyLacksNothing`).

**Not taken.** A file with the number of the last flush. It would set aside a whole store that the log could have brought up to date.

**Not covered.** `recover` cannot use the kept tables: that takes RocksDB's own repair tool, which we have not tried. A store that is opened again while its node runs,
after a failed flush, is not checked in this way.

On real processes with one replica, a cut of 3% or 15% lost nothing, since the log reached back. After cuts of 40% and more, `recover` said truly that the partitions would start empty, and the kept tables outlasted it.

**Cost.** A second, read-only opening at each start. The file system must have hard links. A node that is killed between the linking and the verdict leaves the folder behind.

**Tests.** `DamageTest.tablesWhoseListIsCutShortAreNotDeleted` and `aStoreWithUnlistedTablesIsKeptAsFoundOnlyIfItMayBeNeeded`;
`NodeStatesTest.aStoreIsToldWhetherItsStatesReachTheirLogs`.

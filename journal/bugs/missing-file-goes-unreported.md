# A replica that lacked a file counted as whole

**Found by** a tester, on real processes.

**How it showed.** A node restarted without a file of its store, and `status` and `/ready` were clean. Once the other disks were lost, 4,800 of 12,000 rows were gone.

**Cause.** The opening found the damage, but told of it only at the state's first use.

**Fix.** It is told as each state is matched with its log, before the node registers.

**Tests.** `DamagedRowsTest.anIdleReplicaThatLacksAFileIsRepairedAtOnce`, which fails without the fix.

**Cost.** None.

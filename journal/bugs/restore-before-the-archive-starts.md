# `restore --at` an early time restored a later write

**Found by** a tester's reading, and confirmed on real processes.

**Cause.** Any time from the backup's beginning was accepted, but the archive started only where each primary had answered. A write between the two was in the saved state, and no archived entry showed that it was later.

**Fix.** The archive's starts are asked for before the beginning is noted, and the positions to save after it. Every write since the beginning is then archived, and a time before a saved write is refused.

**Cost.** `backup --archive` asks each primary once more.

**Test.** `BackupHistoryTest.aTimeBeforeTheArchiveStartsIsRefused`.

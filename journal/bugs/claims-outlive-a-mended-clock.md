# After fast clocks were mended, a standby and an archive claimed the future

**Found by** a tester, on real processes. A standby showed no lag while it lacked 100 writes. A restore named a time an hour ahead, and lacked 100 writes from before it.

**Cause.** Each began at a time of the fast clocks, and its progress could only rise.

**Fix.** A time that is ahead of the clocks gives way to the next one proved. A standby keeps the time of its enlistment apart from those.

**Not chosen.** Beginning an archive at the earlier of two clocks. With a slow machine, `restore --at` would then take times from before the saved state.

**Cost.** Such an archive refuses `--at` until the time at which it began has come.

**Tests.** `StandbyClaimsTest.aClockThatWasMendedHidesNoLag`, `ArchiveWriterTest`, `commands/mended-standby-clock-hides-the-lag` and `commands/archive-begun-under-fast-clocks-claims-too-much`.

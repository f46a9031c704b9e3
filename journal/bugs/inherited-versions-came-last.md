# After a restore or a switch, the running version counted as an old one

**Found by** a tester, on real processes. A lossy `load` went unchecked and erased 200 of 200 values. A step back after a switch erased 200 events that were to be kept for 30 days.

**Cause.** The source's versions were put behind the cluster's own, and their order says which is later.

**Fix.** They come first.

**Test.** `WithdrawnMethodTest.aVersionThatInheritsAnothersDataComesAfterIt`, and `restore-or-switch-turns-off-the-check-of-load` and `step-back-after-a-switch-erases-events` in `checks/bugs/upgrades`.

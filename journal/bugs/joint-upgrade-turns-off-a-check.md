# A switch or an archive turned off the check of a version that came with the release

**Found by** a tester, on real processes. A cluster of e2c9c0e7 got the new release and a version whose `load` forgot a field. It dropped that version's writes, as it should. After a switch, or a restore of its archive, they erased 100 of 100 values.

**Cause.** Primaries of e2c9c0e7 tell the readers of their logs which versions have run, but not which are [checked](../../docs/upgrades.md). When two lineages were joined, "unchecked" won for good.

**Fix.** Among the schemas that one cluster has told, "checked" wins (`Admissions.reconciled`). That holds over time and across partitions, as an idle one may have heard only an old primary. Between two clusters "unchecked" still wins, since every version is new to a new cluster.

**Cost.** Under an old leader, a node with a new disk calls its version checked. A standby or an archive keeps that, so a version that migrates will need `@Migrates` there.

**Left**, by reading. If only old primaries have named the version, it still counts as unchecked. That takes a forced switch, or an archive that ends, before any upgraded primary has sent an entry. The reader cannot tell that from a version which has run under e2c9c0e7. Two tries with a forced switch on real processes did not show it.

**Tests.** In `WithdrawnMethodTest`, `aPrimaryOfAnEarlierReleaseDoesNotTurnOffACheckForTheReadersOfItsLog` and the next. In `checks/bugs/upgrades`, `switch-after-a-joint-upgrade-erases-values` and `archive-of-a-joint-upgrade-restores-unchecked`.

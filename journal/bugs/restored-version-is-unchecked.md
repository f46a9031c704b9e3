# A backup made under a leader of e2c9c0e7 turns the check of `load` off (open)

**Found** as what the [fix for a running cluster](version-under-an-old-leader.md) left open.

**How it shows.** A second version's `load` resets a field. After the cluster has inherited such a backup's lineage, a write saves the reset value, and going back does not bring the old one back. The write is still dropped if its own new state does not survive `load`.

**Cause.** That leader lists the versions, but not which are checked. Nodes settle that from their own schemas, but a backup saves only the leader's. `Lineage.and` ignores `isUnsettled`, so `Registrar.inherit` takes every listed version for unchecked, even one that the new cluster had checked.

**Fix to try.** Settle the saved lineage by the new cluster's nodes before joining it. New disks count as checked, so a version that migrates without `@Migrates` would have its writes dropped. That loses nothing.

**Test.** `InheritedVersionsTest.soItIsIfAManagerOfAnEarlierReleaseLedDuringTheBackup` is expected to fail, and its twin with a settled lineage passes. They build the lineage and send it as a restore does. They make no backup, and run no earlier manager.

# A backup made under a leader of e2c9c0e7 turned the check of `load` off

**Found** as what the [fix for a running cluster](version-under-an-old-leader.md) left open.

**How it shows.** A second version's `load` resets a field. After the cluster has inherited such a backup's lineage, a write saves the reset value, and going back does not bring the old one back. The write is still dropped if its own new state does not survive `load`.

**Cause.** That leader lists the versions, but not which are checked. Nodes settle that from their own schemas, but a backup saves only the leader's. `Lineage.and` ignores `isUnsettled`, so `Registrar.inherit` takes every listed version for unchecked, even one that the new cluster had checked.

**Fix.** A cluster that receives an unsettled lineage checks all its versions. Two unsettled lineages that an archive or a standby joins stay unsettled.

**Cost.** A version that migrated without a mark under e2c9c0e7 looks the same. After a restore it needs `@Migrates`, or writes to keys that it has not yet migrated are dropped. That loses nothing.

**What is left, by reading.** Under a leader of e2c9c0e7, a node takes a version that it has never had for unchecked. If only such nodes name that version to a backup, it stays so.

**Test.** `InheritedVersionsTest`. Its cases build the lineage and send it as a restore does. They make no backup, and run no earlier manager.

**That fix did nothing in a real `restore`,** which a tester showed on real processes. The command joined the backup's schemas before it sent them, and that settled their lineage as unchecked. The test had skipped that line. Where the fix did work, it [dropped writes after a switch](switch-drops-writes-of-an-unchanged-service.md).

**Ended** by [one exact rule](../exact-save-and-load.md): no version is exempt, so nothing needs to say which is. `checks/bugs/upgrades/restore-of-an-old-backup-is-still-unchecked` runs the real command.

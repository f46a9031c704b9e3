# Rows of a half-done upgrade were restored onto a version that cannot read them

**Found by** a tester of the operator's tools. Two of three nodes had a version that stores a new enum constant. `restore` onto the earlier version exited with 0, and reads then failed.

**Cause.** A backup and its archive recorded the enabled schema, which is what every node has. A store service's code writes rows as soon as it runs.

**Fix.** A node gives the enabled schema with its own codecs in it. New methods are left out, since nobody can call them yet.

**Its first form** asked only for partitions that were fetched, so a second tester's repeated backup forgot the codecs. Those that are kept are now asked too.

**Not covered.** A node of the new version that is no primary any more when the backup or archive asks, while no other is. Its rows then meet the earlier version in the live cluster too, which is why each version must read the other's.

**Cost.** Such a backup needs the new version, even if that has stored nothing new.

**Test.** `HalfUpgradedBackupTest`.

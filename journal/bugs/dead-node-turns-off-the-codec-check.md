# A dead node let a version through that swapped a `Codec`'s fields

**Found by** a tester of upgrades, on real processes.

**How it showed.** While a dead node was still listed, a version with `Pay(to, from)` in the place of `Pay(from, to)` was admitted, and saved rows read backwards.

**Cause.** A node was checked only against the enabled schema, which lacks any codec that one listed node lacks. But a codec is not held back until then, as a method is. A version that only one node had tried left the same gap.

**Fix.** A `Store` service's node is also checked against every schema that a node was ever admitted with. It is refused if it lacks a codec of one and has an unrelated one. Going back to fewer codecs stays possible, and a schema that was once admitted always is again.

**Cost.** A codec of a version that was tried and withdrawn must stay in the constructor of a later version that adds another.

**Also after a rebuild or a restore.** Only the managers had that list. A version with `Pay` was tried and withdrawn, the managers were rebuilt or a backup restored, and the swapped one was admitted.
Now the enabled schema carries a `Lineage`: the versions that were admitted, and the codecs of each that has one which is not enabled. Charters and backups already hold the enabled schema, so their formats stay.
`restore` hands the lineage to the new cluster's managers before it loads a row. Demanding the withdrawn codec of the restoring code would have been shorter, but would refuse the very jar that was in use.

**Also at once.** Nodes got their charter with their next report, so managers that were all lost within a moment of a version's first admission forgot it.
Once a cluster has seen two versions, the charter now goes to each node ahead of the schema, and a new boot takes up no partition until a changed charter is synced.

**Limits.** A backup of an earlier release has no lineage.

**Tests.** `CodecUpgradeTest`, and `LineageTest` on real processes.

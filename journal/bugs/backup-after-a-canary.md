# A backup was restored onto a version that could not read it

**Found by** a tester, on real processes. The one upgraded node was down during the backup. `restore` exited with 0, and 4 keys could not be read.

**Cause.** A restore was judged as a node's step back is, which may have fewer codecs than the lineage.

**Fix.** `restore` needs all that the lineage has. Nothing says which codec made a `Store`'s row, so the rows cannot decide it. `--without-tried-versions` is the way out, or a lost jar would make the backup useless.

**Test.** `WithdrawnMethodTest` for the rule, and `checks/bugs/upgrades/backup-after-canary-restores-onto-old-version`.

**Cost.** A cluster that has withdrawn a version needs that option to restore onto its own.

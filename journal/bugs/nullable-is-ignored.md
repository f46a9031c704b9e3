# Common forms of `@Nullable` are ignored in silence

**Found by** a tester, on real processes. With `@Nullable byte[]`, or Jakarta's mark, the node starts, and the first null fails its call.

**Cause.** Only a type annotation on the outermost type counts. The manual did not say so, and now does.

**Not fixed.** Honouring those forms changes how a released program's rows and results are encoded. Refusing them at a node's start stops such a program's upgrade, or the replacement of its disks. A refusal only at a cluster's creation was weighed, and not built: every restore and standby begins with a new cluster, so it would stop a released program there too. Nor is there a spare encoding for null in every type, or one that released clients could read.

**Test.** `upgrades/nullable-is-ignored-in-silence`, which is open.

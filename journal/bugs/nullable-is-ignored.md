# Common forms of `@Nullable` are ignored in silence

**Found by** a tester, on real processes. With `@Nullable byte[]`, or Jakarta's mark, the node starts, and the first null fails its call.

**Cause.** Only a type annotation on the outermost type counts. The manual did not say so, and now does.

**Not fixed.** Honouring those forms changes how a released program's rows and results are encoded. Refusing them at a node's start stops such a program's upgrade, or the replacement of its disks. A refusal only at a cluster's creation would do, and was not tried.

**Test.** `upgrades/nullable-is-ignored-in-silence`, which is open.

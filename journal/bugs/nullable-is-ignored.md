# Common forms of `@Nullable` were ignored in silence

**Found by** a tester, on real processes. With `@Nullable byte[]`, or Jakarta's mark, the node starts, and the first null fails its call.

**Cause.** Only a type annotation on the outermost type counts. The manual did not say so, and now does.

**Fix.** `IgnoredNullMarks` finds such marks. A node with an empty directory refuses to start, and names them. So do `check-service` and `cluster restart`, before a node is stopped. A node that has data only warns, since its data must open.

Honouring those forms would change how a released program's rows and results are encoded, and there is no spare encoding for null in every type. The refusal was first rejected, because it also stops a released program's restore or the replacement of a disk. But that program only has to remove the mark, which changes no type, and its upgrade now says so beforehand.

**What is left.** A mark that is not kept at run time, as JetBrains' is not, cannot be seen.

**Test.** `upgrades/nullable-is-ignored-in-silence`, and `IgnoredNullMarksTest`.

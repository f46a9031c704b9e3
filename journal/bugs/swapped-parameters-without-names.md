# Swapped parameters passed the upgrade check without `-parameters`

**Found by** the developer who made the check compare names.

**How it showed.** `send(room, from, to)` became `send(room, to, from)`. Without `-parameters` both were `arg1, arg2`, the node was admitted, and old clients' calls changed their meaning.

**Cause.** Names came only from the interface, which has them only under that option.

**Fix.** If the interface has none, they come from the implementing method: its parameters, or else the local variables in its debug information. Maven and Gradle write those by default. `OtherBuild` now finds its own class files first, or the test kit would have read the new jar's names for the old one.

**Cost.** `understudy-service` depends on ASM. Names of the class that stand in other places than the interface's are taken for a swap once `-parameters` is turned on.

**Classes built with neither option** do not show a swap. So a new version is refused if a method has two parameters of one type and either version lacks their names.
Every version that a node has had stays welcome, so nothing that runs stops. [The lineage](dead-node-turns-off-the-codec-check.md) lists those.
The way out is `@SameParameterOrder` on a version that has names. An option of `node` was the other choice, but the test kit would need it too, and `cluster up` and unit files keep options for good.
The mark cannot go stale: it counts only on the way from no names to names.

**Restores** once skipped that rule, though saved timers and messages hold arguments. `restore` now applies it to a backup that may have any (`WithdrawnMethodTest`).

**Limit.** Code is known to be new only by its version, which is a digest of `--classpath`. Under 0.1.0 and 6434e623 a `Store` service had none, so the jar must stay the same in the upgrade from those.

**Tests.** `MeaningTest`, and `LineageTest` on real processes.

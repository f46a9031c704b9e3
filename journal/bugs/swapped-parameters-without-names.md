# Swapped parameters passed the upgrade check without `-parameters`

**Found by** the developer who made the check compare names.

**How it showed.** `send(room, from, to)` became `send(room, to, from)`. Without `-parameters` both were `arg1, arg2`, the node was admitted, and old clients' calls changed their meaning.

**Cause.** Names came only from the interface, which has them only under that option.

**Fix.** If the interface has none, they come from the implementing method: its parameters, or else the local variables in its debug information. Maven and Gradle write those by default. `OtherBuild` now finds its own class files first, or the test kit would have read the new jar's names for the old one.

**Cost.** `understudy-service` depends on ASM. Names of the class that stand in other places than the interface's are taken for a swap once `-parameters` is turned on.

**No fix exists** for classes built with neither option. Swapping two parameters, and keeping them while the body exchanges their uses, give the same class files, and the second is an allowed change. Refusing such classes at start-up would stop programs that the released manual allows.

**Tests.** `MeaningTest.theNamesInTheDebugInformationOfTheClassCountToo`. `parametersWithoutNamesMayNotBeMovedEither` is expected to fail.

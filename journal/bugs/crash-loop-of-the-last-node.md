# The last node needed an operator after 17 crashes

**Found by** a tester, on real processes. Two nodes were dead, and the third was killed 18 times before it had gone on alone. Its partitions then waited for `recover`, though no machine had rebooted.

**Cause.** The managers kept a node's last 16 proven boots. A configuration names the boot of its last commit, which was the one that they dropped.

**Fix.** They also keep each boot that a configuration names.

**Tests.** `MessageProgressTest.theLastMachineGoesOnAfterACrashLoop` and `stalls/crash-loop-of-the-last-node-needs-an-operator`.

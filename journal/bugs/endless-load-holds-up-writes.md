# A new version's endless load held writes up beyond the 15 s

**Found by** reading the limits, and then on real processes. A `load` that neither ends nor allocates kept writes waiting until their gateway gave them up.

**Cause.** The change of version is a write, so all calls wait behind it, and a load may take 80 s.

**Fix.** After 10 s it gives way, with the node's other tries. A `LoadTrial` repeats it on a copy, beside the serving partition. Only after that has succeeded do calls wait without that bound.

| Option | Verdict |
|---|---|
| A shorter limit | A right version with a slow conversion could never take over. |
| A trial before every change | Each upgrade would load twice, and drop the new methods' calls meanwhile. |
| A trial for each slow partition | The others would stop for 10 s again after each one. |

**Cost.** A right load of over 10 s runs three times in one partition of each node. Until then the node drops the calls that need the new version.

**Tests.** `SlowCallTest.soDoesOneWhosePartitionHasGoneOnMeanwhile`, and `checks/bugs/upgrades/endless-load-holds-up-writes`.

# A listed `HashSet` passed every check, and later dropped writes

**Found by** a tester of release 0.7. After a checked roll from 0.6, 107 of 400 writes were dropped.

**Cause.** The checks see only stored states. A small table has the same size however it was filled, so its order comes through. At 12 entries, the one that a write has grown and the one that `load` builds differ.

**Fix.** `check-service` loads each state twice, makes the second instance's hash tables larger with entries that it removes again, and objects if the two save differently. So it needs no guess at what `save` does, and excuses nothing. `cluster restart` and `up` do so only when they come from below level 3, since a cluster that already runs under the rule gains nothing from a refused release.

**Cost.** Two more loads and a save for each state, and with a table another load and two saves, in the command only. It also objects to a listed table that happens to be rebuilt at the same size, which the manual forbids as well. It sees nothing in a table with one entry, or in one that only `save` builds. A node's own check does not try this.

**Tests.** `HashOrderTest` and `leads/checked-roll-leaves-a-sound-service-dropping-writes`.

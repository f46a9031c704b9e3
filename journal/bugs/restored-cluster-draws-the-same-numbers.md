# A restored cluster's messages drew the same random numbers again

**Found by** a tester, with `flows/random-numbers-repeat-after-a-restore`. A service filed each delivered message under a random UUID. After a restore, up to 5,210 of 8,000 saved rows were overwritten.

**Cause.** A call's seed mixes its term, its index and its request id. A timer or a message had only its partition for an id, and a new cluster's terms and indexes begin anew.

**Fix.** Such a write's id also has the cluster's. That is logged, so older entries replay with their seeds as before, and no format changes. It adds eight bytes to each entry that a primary logs by itself. A primary of release 0.7 still draws the old way.

**Test.** `SeedTest`.

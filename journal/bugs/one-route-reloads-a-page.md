# One changed route loaded its whole page again

**Seen** in a profile of `scenarios/scale/calm.toml`, where half of the managers' own code was encoding pages of routes.

**Cause.** A client loads a page again at each 1,024th partition that has changed by itself. A stream's change does not count, and neither does a partition's second. So after a stream's change, news of one of its partitions left the count at 0, which is a multiple of 1,024.

**Fix.** The count must be above 0. `RoutesTest` has the case.

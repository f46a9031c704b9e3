# A damaged last batch was taken for a torn write

**Found by** exploration, seeds 3002569 and 3040281: two in 100,000, kept as `damaged-tail-of-*.toml`. Acknowledged writes were lost.

**Cause.** A member synced a write and was killed 28 or 89 ms later, before a further batch proved the sync. Bits of its log were flipped. Recovery dropped the unreadable tail as
torn, and the member later led alone.

We first filed both under the loss that cannot be detected, and nearly widened the checker's excuse. But in both, recovery had found other damage on the same disk.

**The kind.** Giving a disk the benefit of the doubt after it has shown damage. A bad tail together with any other damage now counts as a loss that cannot be traced, so the node
rejoins with a new disk id. Damage that hits the last batch and nothing else still looks torn, and remains a stated limit.

# A manager crashes on a primary that has no role

**Found by** exploration, in seed 1200040647: `ROLES_ARE_CONSISTENT` was broken. It came with the [rule for witnesses](../one-rule-for-witnesses.md), and was never released.

**Cause.** A learner's disk was emptied. No member had the whole state, so the node was appointed, and as the primary it stayed a learner under its old disk's id.
It then restarted while no sure member was up. Before the learners become vouchers, `Succession` gives up those whose disks are gone. That took the primary's only
role, and with witnesses still awaited, nobody was appointed in its place. The invariant stopped the configuration before it was committed.

**Fix.** The term ends there, as it does wherever else the primary is no longer named. Who vouches and who is awaited are unchanged.

**Test.** `ExplorationTest` runs `regressions/primary-on-a-learners-new-disk.toml`.

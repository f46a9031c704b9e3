# Leaving a late member out put both copies in one zone, and had no switch

**Found by** a tester of release 0.7.

**How it showed.** With streams in two zones, the way into one lost 2% of its packets. When the other zone was then lost with its disks, 66 of 10,108 acknowledged writes were gone. Without the loss of the disks, 20 of 32 keys took no write.

**Cause.** `LaggingBackups` asked only for a second machine, and every stream did it.

**Fix.** It takes the nodes' setting `leave_out`, which is off. That also covers deposing a late primary, and replacing a node that stays late. With it on, a member leaves, or a learner stays out, only for another that is as far from the primary: in another zone if it was, or else in another rack. A node tells its rack in `Late`, and one whose rack is unknown, as a node of 0.7, is never left out by a newer one.

| Option | Outcome |
|---|---|
| The managers refuse such a proposal, since they know the racks | The primary would repeat it every 100 ms, and could propose nothing else meanwhile. |
| **The primary knows its peers' racks** | Chosen. It costs one message for each connection, with the setting. |

**Cost.** Without the setting, the p99 beside a pausing rack is that from before leaving out: 114 to 169 ms, against 25 to 62 ([runs](../leaving-backups-out.md); not measured anew). Nodes of 0.7 go on leaving out until they are upgraded.

**Tests.** `KeptMembersTest`, and `leads/late-zone-is-left-out-and-the-other-zones-loss-*`.

# A repair may fill a small disk up to its reserve

Once, in a real fleet, a node that took many copies was nearly full for most of a minute. An [emulated likeness](bugs/returned-node-reports-no-data.md) did the same: a repair prefers the rack that lacks a replica, and takes a node there that would be up to 100% full if none is emptier.

| Instead | Price |
|---|---|
| Leave the partition short of a replica | One disk fewer protects its writes, for as long as the rack is tight. |
| Put the replica in a rack that has one | Losing that rack then takes two of three copies. |
| **Fill the node** | Writes that add data are dropped, with their reason, until it has given replicas away. |

The first two risk saved writes, while the [promises](../docs/promises.md#what-they-allow) allow the third. So it stays. This is from reading the placement, and the real fleet was not run again.

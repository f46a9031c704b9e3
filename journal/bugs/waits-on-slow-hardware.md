# What the failures on slow hardware are (open)

**Found by** 50,000 explored seeds of `d465ae8c`, of which 30 broke P4 on slow disks or lossy links. The seven on slow disks were traced, and the three lightest on lossy links. The rest were sorted by their faults and load alone.

| Seeds | Kind |
|---|---|
| 23 | Links lose a tenth of their packets for good, nearly always at both ends. Such a connection carries [about 15 KB/s](../serial-syncs.md) in small frames. Eight have writes of up to 0.4 to 2 MB, and twelve 100 requests a second or more. Three have 40 a second to one key, and a backlog from a restart. |
| 4 | Disks take 0.8 s for a sync, and nodes restart: a start, a takeover and a backlog are too many syncs in a row. |
| 1 | The only member has such a disk and restarts, and a former is appointed first in vain. |
| 1 | [One loop of a slow machine](one-loop-of-a-slow-machine.md), which is fixed. |
| 1 | A stand-in with such a disk, in a partition that was once recovered (964029449), which is [fixed](stand-in-waits-for-a-needless-flush.md). |

**The largest kind is not fixed.** By these figures it is more than the links carry. [Fewer needless terms](full-links-move-roles.md) left it as it was: of four runs of each failing scenario, 68 failed before and 73 after.

**Tests,** expected to fail: those of `SlowHardwareTest`.

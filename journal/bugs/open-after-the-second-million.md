# What the second million seeds left open

**Found by** exploration on `fd11b9c4`: 604 of 1,020,000 seeds fail, where 1,180 of 1,001,000 had. All of these are open, and no checker was changed for them. The readings below are from traces, and nobody else has checked them.

**Seed 62501925, P1: "went on after entry 364, although the dry run kept all through 415".** The only manager committed a `recover` from a former member's copy, whose entries after 364 had never been committed.
The nodes were stopped at once, and the manager's disk was wiped. The rebuild found the earlier configuration with both members intact, and went on from their 364. So the operator's decision was lost with the manager, and no acknowledged write was.

**Seed 62329180: one version was issued twice.** All three managers and all four nodes were restored from images together. That is outside the promises' assumptions, but the draw allowed it and the check reports it.

**Seed 61908026: a manager crashes in `rebuild-managers`,** in `Schemas.toEnableAnew`, which is given no node's schema. Not traced further.

| Seeds, not traced | Report |
|---|---|
| 60214040, 60207553, 60208294, 62837285 and 9 more | No primary commits |
| 62203201, 62714726, 62705736, 61334175 and 9 more | It goes on alone beside a second machine |
| 62209596, 60352666, 62900974, 61025775 and 1 more | The managers are not rebuilt |
| 60501036, 62408193, 60320729 | A dead primary is not replaced |
| 61821822, 60314293 | A node out of reach stays a member |
| 61321814 | A request waits over 15 s |
| 60332471 | A node gives up its copies for old damage |
| 61907457, 61801527 | Alarms with no known cause: a damaged log, and a copy of another history |
| 61315293, 61218203, 61023097 | An undecided key |

The other 558 are P4 on slow disks or lossy links: see [packet-loss.md](../packet-loss.md) and [serial-syncs.md](../serial-syncs.md).

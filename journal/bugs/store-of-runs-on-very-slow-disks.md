# More long waits on very slow disks

**Found by** exploration. Of 50,000 seeds, 40 break P4 on slow hardware, where 28 of another 50,000 did before the [store of runs](../store-of-runs.md). These three scenarios have syncs of 800 ms.
They were chosen because they fail now, which favours the old build.

| Scenario | Failing seeds of 40 on `4871a9af` | On `1de3ca10` |
|---|---|---|
| 3100029063 | 0 | 7, and 0 without rare branches |
| 3100028169 | 8 | 15 |
| 3100025769 | 7 | 36, and 26 without rare branches, against 11 |

**Cause.** In the first, the store of the only whole copy waits 4.5 s, so its disk counts as stopped and it loses its roles. That takes a rare branch, probably the flush in steps of 512 bytes. The others are not traced.

**Wrong guess.** That a flush rests while writes wait for it. Forbidding that changed no seed's outcome, so it was not kept. The 26 were counted with it.

**Not fixed.** `SlowHardwareTest` and `OpenScenariosTest` have marked cases of such disks.

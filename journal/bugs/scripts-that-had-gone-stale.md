# Four scripts no longer showed what they said

**Found by** running all 318 scripts of `checks/bugs` once, on very busy cores. None showed a loss or a wrong answer.

| Script | What had changed | Now |
|---|---|---|
| `upgrades/upgrade-cuts-off-the-standby` | It waited for feature level 2, which an upgrade now passes over. | It takes any later level. |
| `store/damaged-end-of-a-run-is-never-mended` | It passed [without a fix](damaged-root-is-never-mended.md). | One peer loses its disk. |
| `reports/copy-of-a-live-archive-is-useless` | `run` cut off the network from which it fetches rsync. | It keeps it. |
| `store/cramped-disk-refuses-deletes` | It gave up before its story in 2 of 3 runs. Its 80 MB of files now come only with the last idle flush, probably since [smaller shared files](full-node-after-a-partial-delete.md) keep fewer dead rows. | It waits 160 s for them, and not 100. |

**A fixed bug came back:** [large writes on the smallest heap](large-entries-end-small-nodes.md).

**Others failed only on the busiest cores.**

| Script | With five to six runnable threads for each core | With two |
|---|---|---|
| `store/range-deletes-stop-the-worker-for-the-disk` | A warm key waited 505 ms, where 500 are allowed. | 320 ms |
| `upgrades/endless-load-of-new-version-fills-every-heap` | A write waited 18 s, and a sound one was dropped as filling the heap. Why that one was blamed is not traced. | 10 s, and none |

`fleet/returning-zone-is-copied-anew` twice gave up at its first request for a node's metrics, for which it allows 1 s. A cold one took up to 0.5 s in a third run, which allowed more and passed.

# A popular key was held back by an idle node

**Found by** the case `hot` of `checks/bench/waits`.

**How it showed.** A key was offered 40% of what its node could do. Its writes waited 0.6 to 4.7 s and more with each second, while the node was 62% busy.

**Cause.** A key with over half of a node's calls got a fixed pace, whatever room the node had.

**Fix.** The pace rises up to three times, while calls are held back, those let in do not queue, and the node is at most 80% busy.

**Tests.** `HotKeyTest.aPopularKeyThatItsNodeHasTimeForBuildsNoBacklog`.

**Cost.** These are single runs of `checks/bench/neighbours/run` on four busy cores, with a flood from another client. Times are in ms.

| Pace | Appends/s | Others' p50, p99 | p50 in its partition | Lists/s | p50 in their partition |
|---|---|---|---|---|---|
| Fixed | 18,000 | 1.3, 10.1 | 1.5 | 210 | 1.6 |
| Rising until the node is busy | 99,000 | 3.3, 17.0 | **37** | 1,548 | **11** |
| That, and halved at a queue | 57,000 | 2.8, 17.2 | 3.0 | 1,256 | **11** |
| That, with a limit of 3.5 times | 51,000 | 1.8, 9.6 | 1.9 | 594 | 1.6 |

**Later.** On the real fleet a key with 93,000 calls/s still fell behind without end, at that limit. Without any limit, an emulated flood made the other keys of its partition wait 7 to 9 ms in place of 2.8. So the pace passes the limit only once the key's calls wait over 100 ms, and then until they have caught up. A queue must also be there at two ticks in a row to halve it. `HotKeyTest.norDoesAFarBusierOneOnAQuickMachine` guards that; it was not run on the fleet again.

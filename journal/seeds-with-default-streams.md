# The seeds that failed in the gate for default streams

We traced each failure of the explorations on 78f90c3c9 (seeds 8501…) and b3c58cdf6 (8502…), and three of others. None lost a write or gave a client a wrong answer, but for rows that an operator's `recover` gave up. Two showed a wrong answer to an operator, and one a read that got no answer. Those are fixed.

"Alone" is the same scenario and seed with `streams = 0`. "Before" is the same on 4ad75f803. Either changes the timing, so a pass there proves little. Where that mattered we ran eight more timings.

| Seed | Streams | Failure | Cause | Alone | Before | Now |
|---|---|---|---|---|---|---|
| 850101299 | 0 | A message has not arrived | Only late. A burst leaves more messages for a few keys than their nodes can run in 30 s. With 90 s of load in place of 26, all arrive. | | Fails | Known: messages to a few keys |
| 850101122 | 12 | A timer has not fired | `recover` chose a copy with a damaged block while the whole one's node was down. The block held the partition's index of due work: 344 reads of it failed. So the timers wait for good. | Passes | Passes | The dry run [now warns](bugs/recover-is-silent-about-damaged-rows.md). The wait is a new known issue. |
| 850102565 | 1 | A voucher is kept | The managers were never rebuilt, since the operator got a [stale refusal](bugs/stale-refusal-of-a-rebuild.md). | Fails | Fails | Fixed |
| 861476 | 6 | A node cannot go back | The checker was wrong. The node had been removed while it was down, so the others rightly enabled the next level. | Not run | Fails | Fixed in the checker |
| 850100329 | 6 | A request waits 17.5 s | Two replicas, a hung disk, and 10% loss on two of the three other nodes. A stand-in comes after 8 s, and the primary is then called silent and must take over again. | Passes | Passes | Known: links that lose a tenth |
| 850100800 | 3 | A read waits 15.5 s | The node that leads after two recoveries loses 2%, and answers of up to 3.4 MB queue on its link. This read's 2.4 MB were asked for and sent four times. | Passes | Passes | Known: more than links with 2% loss carry, though here they are reads |
| 850100873 | 0 | A write waits 16 s | 520 KB/s of writes cross links that each lose 2%. | | Fails | Known: the same |
| 850101853 | 6 | Reads wait 15.6 s | 250 requests a second and their messages, with 10% loss at every node. Members are dropped and taken back, and commits pause for up to 4 s. | Fails | Fails | Known: links that lose a tenth |
| 861780 | 0 | No commit for 15 s | Every sync takes 0.8 s, and all nodes restart after recoveries. With `min_copies = 2` the partition needs a copy. Its 3 KB are offered at once, but the learner, which takes four copies, has not stored it 12 s later. | | Fails | Known: syncs of 0.8 s |
| 232 | 0 | A write waits 30 s | Three partitions have no primary in reach. Their writes of up to 400 KB are repeated through the two other nodes, 546 times in 27 s, which fills links of 20 Mbit/s. | | Fails | Known: repeats for a dead partition |
| 850200301 | 12 | No commit for 15 s | Every machine loses 10%. A new primary's first entry does not reach its one backup, to which entries of 2 MB are under way, and are sent again after 12 s. | Fails | Fails | Known: links that lose a tenth |
| 850200553 | 0 | No commit for 15 s | Every sync takes 0.8 s, and the primary's disk hangs, which takes 5.6 s to act on. With two replicas and `min_copies = 2` a copy is needed. Its 61 KB arrive within a second, and are not stored 8.6 s later. | | Fails | Known: syncs of 0.8 s |
| 850201726 | 0 | Reads get no answer | The partition stopped for its damaged request ids, and [kept two reads](bugs/read-under-way-at-a-stop.md) that were under way. | | Passes, but the test fails | Fixed |
| 850202774 | 2 | Reads wait 23 s | One stream's only member is cut off. Its writes of up to 400 KB are repeated through three other nodes, 551 times in 24 s, which fills links of 20 Mbit/s. The other stream's calls wait behind them. | Passes | Fails | Known: repeats for a dead partition |
| 850204303 | 0 | Reads wait 21 s | Every sync takes 0.8 s, `min_copies = 2`, and one node must take several copies of 30 MB. This partition's ends 69 s after the last fault, and it commits at once. | | Passes | Known: syncs of 0.8 s |
| 850204955 | 1 | A read waits 15.1 s | 250 requests a second and their messages go to one stream, with 10% loss at every node. Commits pause for up to 2.7 s, and calls are refused and repeated. | Passes | Passes | Known: links that lose a tenth |

For the last three we ran no other timings, so neither streams nor the new build is ruled out where the table says that they pass.

## Two stalls that passed alone and before

The longest wait of a write in seconds, as the median and the worst of timings 1 to 8. None of these 48 runs broke a promise, since the 15 s begin anew at each fault.

| Scenario | As drawn | Alone | Before |
|---|---|---|---|
| 850100329 | 9.0, 12.0 | 8.1, 46.1 | 8.7, 11.9 |
| 850100800 | 12.1, 24.9 | 14.1, 19.3 | 12.7, 31.0 |

So neither streams nor the new build shows as their cause. Eight timings would not show a small difference.

## What streams add to 850101122

One block of a shared run held rows of 14 partitions. The read that first met it was for one of them, so only that one was repaired. The next merge found the other 13, and the whole copy's node lost power before a second repair. Without streams a block belongs to one partition, and one repair mends it.

The seed has no marked test. One more byte in a message changes its timing, and it then passes.

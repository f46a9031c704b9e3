# The targets for speed after release 0.7

**With default settings, no target for a rate or a wait on one machine was met.** The peak rose by a tenth to a quarter, and the p99 through a zone's loss and return fell in every pair of runs. The longest wait is still up to 2.2 s. [Where the time goes](where-the-time-goes.md) has the targets for many machines.

| Case | Target | Release 0.7 | Now | |
|---|---|---|---|---|
| A zone under noise, seed 7311: the longest wait, s | 0.6 | 1.79; 1.83; 2.01 | 2.22; 1.23; 0.97 | **Missed** |
| Three seeds that nobody tuned on | 0.6 | 2.30; 1.07; 0.87 | 2.21; 0.87; 0.54 | **Missed** in two |
| A zone near the peak, s | 0.4 | 13; 0.55; 0.70, earlier | 0.66; 0.59 | **Missed** |
| 300,000 partitions, s | 0.5 | 75 to 104, earlier | Not run again | **Missed** |
| The same with `auto_streams` | | 0.40 to 0.46 in streams, earlier | [0.42; 0.38; 0.40](streams-by-default.md#the-failure-that-it-was-for) | Met, but not by default |
| `many-users.toml`, thousand writes/s | Twice | 88; 106; 100 | 110; 104; 112 | **Missed:** 1.10 times |
| The same with `auto_streams` | | 77; 87; 86, alone | 129; 148; 138 | **Missed:** 1.62 times |
| The same with 225 partitions | 1.3 times | 119; 135; 128 | 159; 172; 158 | **Missed:** 1.24 times |
| Equal nodes at their peak: reconfigurations | None | 0 in nine runs | 0 in nine runs | Holds here, but [two eased tests stay](stops-that-all-nodes-have.md#what-stands-in-the-way) |

Ratios are of medians. The figures marked *earlier* were taken on another day, on the release or the commit before it, and the host took much time in the run of 13 s.

## Method

Release 0.7 (e98604f06) and the new build took turns, three times, on an idle virtual machine of 32 AMD EPYC cores with the data on tmpfs. Every run passed the check of its answers, and no call was unanswered.

| Series | New build | What ran at once | Seconds that the cores waited for the host in each round: release; new |
|---|---|---|---|
| First | 02f29331d | `checks/bench/many-users peak` and `few`, on 16 cores each | 87, 36, 50; 50, 3, 4 |
| Second | 1d38e1778 | Two noisy fleets on 12 cores each, and `many-users peak` on 8. Then the zone near the peak, alone. | 33, 1, 29; 22, 62, 12 |

In 02f29331d the rule of `auto_streams` was still the default, so its peak had 96 streams. 1d38e1778 [turned it off](streams-by-default.md#the-gate). It does not touch 225 partitions. Later fixes were not timed.

**The host was kinder to the new build in the first series,** which flatters its ratios. The release took 77 to 87 thousand writes/s there, 88 to 106 in the second series, and 105 to 116 when the target was set. Against those, streams give 1.3 times. So compare only within a row.

## The peak

| | p99, ms: release | New | A node's µs for a write: release | New |
|---|---|---|---|---|
| 7,200 partitions | 47; 37; 40 | 37; 39; 36 | 18.7; 15.7; 17.0 | 15.1; 16.2; 15.2 |
| With `auto_streams` | 57; 47; 44 | 35; 31; 32 | 20.7; 19.0; 19.5 | 14.0; 12.0; 13.2 |
| 225 partitions | 32; 27; 27 | 26; 24; 25 | 13.8; 12.6; 12.9 | 10.9; 10.1; 11.2 |

The first row's runs overlap, and [a shorter comparison](less-on-the-loop.md#the-result) found no gain there, and 1.14 times with 225 partitions. Three of the new build's runs refused 120, 499 and 4,494 attempts as overloaded, and one of the release's 3,700. That was not traced.

Only the measured 30 s count reconfigurations, and the release made none either. So these runs do not show that the controller is calmer. [Shorter runs and a fleet](stops-that-all-nodes-have.md#on-real-machines) still had some.

**In the way:** a node uses 1.65 to 1.82 of its two cores, and no step is large, either [on the loop](less-on-the-loop.md#what-stands-in-the-way) or [in the store](store-at-the-peak.md#what-stands-in-the-way). [Sharing the loop's work](sockets-off-the-loop.md) did not pay.

## A zone under noise

Nine nodes of one core have 675 partitions and 360,000 users. They are [stopped as by a busy host](../checks/bench/waits/README.md#cases), and a zone is killed for 10 s in a phase of 50. The script is the one from outside the repository that set the target: `noisy-fleet bin/understudy --phases zone+noise --seconds 25 --warmup 30 --seed N`. It offers 57% of the peak that it has just measured, so **the new build carried 5 to 38% more.** Each cell is the release, then the new build.

| Round | Seed | Thousand calls/s | p99, ms | Longest until the restart, ms | After it | Writes over 1 s | Whole after, s |
|---|---|---|---|---|---|---|---|
| 1 | 7311 | 123; 159 | 905; 432 | 1,743; 436 | 1,787; **2,218** | 36,859; 9,977 | 20; 14 |
| 2 | 7311 | 146; 153 | 668; 295 | 551; **1,232** | 1,827; 584 | 36,599; 56 | 14; 15 |
| 3 | 7311 | 145; 153 | 864; 270 | 810; **969** | 2,011; 524 | 36,532; 0 | 16; 12 |
| 1 | 9101 | 116; 161 | 852; 606 | 348; 350 | 2,302; **2,211** | 36,858; 12,120 | 20; 21 |
| 2 | 9102 | 139; 165 | 422; 309 | 342; 393 | 1,069; **866** | 13; 0 | 14; 17 |
| 3 | 9103 | 149; 157 | 281; 232 | 465; 344 | 868; 536 | 0; 0 | 16; 15 |

The host took at most 2% during a phase. The four counts near 36,800 look like a limit on the load's open calls. Refusals were not printed, and would flatter the release's waits.

**In the way:** at the loss, [a survivor that is losing half its time](tracing-a-return.md#what-stands-in-the-way) is still given primaries, since [short stops are undercounted](stops-that-all-nodes-have.md#what-stands-in-the-way). That was traced in other runs of seed 7311. The loss cost more than in the release in four pairs of six.

**The two waits of 2.2 s were not traced.** They came 8 s after the restart, in the same second of the phase, in two fleets with different seeds that shared the machine. So a cause outside the fleets is possible, but that is also when survivors feed the catch-up. [Runs of earlier commits](tracing-a-return.md#where-it-stands) gave 0.4 to 1.4 s, and 2.9 s where the host took half the time.

## A zone near the peak

Nine nodes of two cores in three zones have 675 partitions and 4 million users, and carry 292,000 writes/s among 400,000 calls/s. A zone loses power for 15 s. Each run checked 46 million requests, and the host took 0.5%. **There was no time for a third run, or for the release.**

| Longest wait, ms | Before the fault | The loss | From the return on | p99 of the run |
|---|---|---|---|---|
| Run 1 | 205 | **656** | 299 | 301 |
| Run 2 | 247 | **595** | 290 | 236 |

So the return is within the target, and the loss is where the release had it. Two runs of an earlier commit [on a busier host](tracing-a-return.md#where-it-stands) waited 1.6 and 20.5 s.

**In the way:** in [a trace of three such nodes](tracing-a-return.md#what-stands-in-the-way), the decision came 295 ms after the loss, and the survivors then answered less than was offered for 350 ms.

## 300,000 partitions

Lone partitions stay the default, and nothing was done about [their collapse](streams-by-default.md#the-problem). Streams meet the target, and what keeps them off is [their gate](streams-by-default.md#the-gate).

# Compiled code in a failover

## The problem

In the four seconds after a kill, a survivor's optimizing compiler ran for 750 to 900 ms, where it needs about 10 ms a second otherwise (three nodes, 900 partitions, 12,000 requests/s, a busy machine).
`-XX:+LogCompilation` showed why: 84 compiled methods were thrown away in the first second, nearly all of them on the path of every write. 64 had met a branch never taken before, and 19 a class never seen.
The load's client lost 38 in the same way. Loading classes and lambdas took only about 10 ms.

## Options

| Option | |
|---|---|
| Compilers at the lowest priority | A sketch had gained a fifth. But a busy node then stays in slow code: 2,770 ms against about 800 in our one run on a busy machine. A process without privileges cannot raise the priority again, so it cannot be lowered for a moment. |
| Rehearse a failover at the start | [Tried before](failover-under-load.md), and worse. A branch must also be taken in the real callers' profiles, such as Netty's. |
| No uncommon traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | The compiler's time after a kill fell to 220 to 280 ms. The table has the rest. The JVM has no switch for branches alone. |

`checks/bench/failovers many-users --preload 1` on 35148f61, with and without those options side by side on an idle machine of 32 cores:

| | Default | No traps |
|---|---|---|
| Longest wait after a kill, ms | 892; 833 | 766; 673 |
| After a power loss | 1,535; 1,151 | 1,043; 1,173 |
| Peak, thousands of requests/s | 117; 112; 121; 120; 139 | 111; 109; 102; 128; 129 |

## The first choice

It stayed off. The gain was a sixth in four pairs of which one lost. The cost is 7% for all the time without a failure, and the options also apply to a service's own code, which we did not measure.

**A wrong guess.** The first six runs showed no difference at all. `UNDERSTUDY_OPTS` does not reach a drill's servers, so they had all been the same. Their waits ranged from 460 to 806 ms, which is the noise of that machine.

## The second choice

Without traps the compiler still ran for most of the second after a fault. A failure calls each method of a takeover about 5,000 times, which is just its threshold. With higher thresholds as well, a survivor lost 2 compiled methods instead of 84.

`checks/bench/failovers` on ae462329, as in [faults](../docs/faults.md#dense-nodes-under-load), on an idle machine of 32 cores. One run each, with the options on the managers and the load too:

| Longest wait, ms | Default | No traps | And higher thresholds |
|---|---|---|---|
| Nine nodes: kill | 260 | | 195 |
| power loss | 675 | | 443 |
| Three nodes: kill | 521 | 343 | 349 |
| power loss | 898 | 813 | 769 |
| pause | 1,329 | | 842 |
| hung disk | 1,338 | 1,020 | 1,221 |
| power loss with the leader, after the pause | 1,328 | | **1,841** |
| A survivor's optimizing compiler in the 600 ms after that kill, ms | 368 | 458 | 142 |
| Peak, thousands of requests/s | 123 | 112 | 112 |

Both are now on, in `bin/failover.options`, since the longest wait ranks above the peak. Six pairs of seven gained, at the same rate and so at a larger share of the peak.
How much of the gain is the clients' was not measured. Managers do without: their rehearsal serves the same end, and a zone's loss took them no less time with the options.

| Also tried | |
|---|---|
| No profiles of branches (`-XX:-C1ProfileBranches -XX:-ProfileInterpreter`), which keeps the other traps | 362 ms against 333 without traps, and more compiling. One run on a busy machine. |
| `Tier4MinInvocationThreshold=10000` too | A peak of 96,000 against 114,000 after 20 s. Probably the methods that run once a turn were not compiled yet. |

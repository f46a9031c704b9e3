# An independent check of the build after release 0.7

A model that wrote none of the product used its new features by the manual, and then held records of real clients under faults against the promises. Everything shared one machine with four to six times too much work, so no wait here measures a failover.

## The final check

These ran on 6b261f5c2 with default settings, TLS and new seeds, on four shared cores. As in every audit, the JVMs were small and had only the quick compiler. Each audit had `--post --gateways 1 --rate 300`.

| Run | Record | Result |
|---|---|---|
| Audit, seed 13442 | 15 episodes, 363,153 requests | Held. The longest wait was 9.5 s. |
| Audit, seed 13523, begun after the next one broke off | 9 episodes, 162,170 requests | Held. The longest wait was 11.6 s, after a blackout. |
| Audit, seed 13441 | 4 episodes, 101,342 requests | **Broke off.** The managers changed their leader between the dry run of `recover` and its `--accept-loss`. The command asked to be repeated, and the script does not do that. No answer was wrong, but 921 inboxes were not read back. P4 and the `--post` record were not judged. It was not run again. |
| Two audits at 500 requests/s | 16 episodes begun | **Stopped with no verdict** after 11 minutes. They had used up their cores, and would have taken an hour. |
| `roll --from` release 0.6, in a drawn order | 213,165 requests | Held. The longest wait was 1.1 s. |

| Promise | Held in the two whole audits over |
|---|---|
| P1 saved, P2 ordered, P4 back | 298,887 acknowledged writes and 190,362 reads, with 11 emptied disks |
| P3 once | 27,022 answered repeats |
| P5 replayable | Six seeds |
| The gateway's order | 193,862 requests |
| M1, T1 | 129,569 messages and 24,178 timers |
| E1 to E4, C1 | 680,604 events seen, and 228,195 consumed |
| D1 | 3,835 erasures, each followed by a retry and a late write |

A fix of the balancer came later, by which a node that runs timers or messages no longer counts as flat out. With it the short audit held, with seed 1407: six episodes, 29,458 requests, and a longest wait of 2.0 s.

Only 24 episodes were judged on 6b261f5c2, which is under a third of them. The audit does not measure the design's rates, its fleet's size or its waits at a peak. On builds of the two hours before, these held too: `standby`, an accepted loss, and a roll from release 0.6 with the nodes first (69,778 requests, and a longest wait of 0.26 s).
## A trial run

Half of the episodes ran for 22 minutes on 2a41bd5e7, at 500 requests/s with `--post` and a gateway: 49 episodes, 749,646 requests, 232,726 messages and 4,035 erasures. Nothing was lost or wrong, but **P4 was missed once.**

While every link lost 2% of its packets, a read took 15.4 s and 222 tries. Its client gives up after 0.6 s, and half of all answers took over 0.4 s. No write waited over 3.8 s. The episode is unchanged, and the case is a known issue. It is not new: over four such episodes side by side, the longest wait was 9.2 s on e98604f06 and 8.7 s on d073eb882.

## What use by the manual found

| Find | State |
|---|---|
| Through the gateway, a call of an `@Internal` method with an id closed the connection, so libraries resent it for ever. | Fixed, and retested. Each of a gateway's threads still closes the first pipeline that has writes behind one, which used up redis-py's three retries once. |
| A node with `--record` logged no slow call. | Fixed, and retested. Its recordings still replay. |
| A write escaped an erasure that was [dated by a slower clock](bugs/erasure-dated-by-a-slow-primary.md). The audit's new check of D1 showed it. | Fixed, and retested with ids up to 8 s ahead. |
| With that fix, a second erasure freed a write that the first had barred. | Fixed, and retested. |
| A write escapes an erasure whose id has the same millisecond, unless one client made both ids in the same way. It did so in 160 of 256 tries. | Left, and in the manual. The audit now makes both ids with `newId()`. |
| The text log keeps the exception of an erased key's failed message. | Left, and in the manual. |
| The dashboard gave a p99 of 9.9 s for one call of 2.6 s. | Left, and in the manual. |

| Feature | Seen to hold |
|---|---|
| Consumer groups | With Java, redis-py, ioredis and node-redis. Killed and frozen consumers, an event set aside, and an abandoned group. Positions and ids came through a restore and a switch into twice the partitions, and a `recover` was told. |
| Erasure | Rows, states, timers, events, failed messages and set-aside events went, also on nearly full disks and for a key of 270,000 rows. With `log_age = 2m` no data file had the bytes 47 s later. |
| `import` | 1.5 million lines into 2,250 partitions, with a node and the command killed. It went on after a `recover` and a switch, and stopped with an error on full disks. Of 27 variants of a file, none was misread. |
| Object storage | On SeaweedFS, with three parts of which one was killed, a second writer, and 40 s without the store. Three restores of one backup, two of them interrupted, exported what their source did. |
| Several services | One was added under load, just after a roll from release 0.6. 1,800 keys that were erased meanwhile stayed so, also while nodes without that service led. |
| Diagnosis | The log of slow calls, a service's lines and meters, a span from the gateway, and a trace's name from Java. The dashboard was opened in Chromium after the fact. |
| The first hour | The Spring Boot example and the tutorial's steps 3 and 4, from the release archive. On two busy cores step 3 took 154 s, and the longest silence was 66 s. The emulator named a static cache. |

Two more earlier fixes were tried again, and held: 316,000 calls [around erasures](bugs/write-behind-an-erasure-is-dropped.md) while nodes paused, and `status` through [restarts in a restore](bugs/closed-partitions-after-a-restart.md).

Not seen: any speed, 100,000 partitions, a store that throttles or pages its listings, and an abandoned group's events leaving a nearly full disk.

# A node tells each client its share

## The problem

With 1,000 clients of 64 calls each, a quarter of all attempts were refused, the slowest refusals took over 500 ms, and a write waited up to 7 s where the mean was 0.3.
Nothing in that load needs refusing. But [refusing](overload.md) was a node's only way to say "fewer", and the client guessed a window from it: down to 4, and then up by one for 16 answers.

## Options

| Option | |
|---|---|
| The client alone, from the time that answers take | It cannot tell a queue from a disk or link that has become slow, and would shrink just when it needs more calls in flight. Not built. |
| Leave sockets unread while the worker is behind | Pings wait there too, so a busy node would look dead. Not built. |
| Shrink a share step by step while the queue is long | A queue takes several steps to drain, so the share would overshoot to the least. Not built. |
| **The node computes the share** | The calls being served, and 100 ms of its answers, divided among the connections that have many open. A slow sync makes the first part larger. |

This replaced the crowd's share of a socket in bytes, reading a socket out to refuse it, the refusal for a worker's queue in `Primary`, and the window's crowded mode.
The client still shrinks its window when answers endanger its time-out, since no node sees a narrow link. A partition still refuses for its own backlog, or one hot key would shrink everyone's share. `RetryPace` is about failures, and stayed.

## Shares alone gained nothing

`checks/bench/variations 1 '64 in flight each'` on 14 cores of a quiet machine, three runs in turn:

| | Thousands of writes/s | Refusals, thousands | Their p99, ms | Longest wait, s |
|---|---|---|---|---|
| 4988d21c | 218, 206, 215 | 681, 843, 591 | 522, 651, 1,278 | 7.3, 5.7, 6.7 |
| With shares (10c5def2) | 176, 173, 186 | 1,205, 207, 594 | 358, 1,548, 1,491 | 5.3, 8.1, 5.9 |

We had guessed that the tail was the queue for reading, which called 16 clients in a turn however little each had. It now calls as many as fill the turn, but that was not the cause.

Counting the refusals by reason, which we should have done first, showed that most were for a **saturated member**. Backups acknowledge before they apply, so at the peak some worker's queue fills every so often.
Every primary then refused every write. Each partition's calls paused for up to 128 ms and came again, to a node that was already short of time.

| Change, on nodes of one core on a busy machine, single runs | Refusals before | After |
|---|---|---|
| A node's own waiting calls no longer count toward a full queue (4 clients, 12,000 calls), each second | 21,000 | 1,900 |
| Writes wait at the primary for up to 0.5 s (200 clients; 24,000 calls before, 32,000 after), in all | 273,345 | 177 |

The other way was for a saturated backup to delay its acknowledgements. That looks like a slow disk, and could cost it its roles.
Giving a saturated node's own calls four times the room gave 125,000 writes/s against 140,000, within the noise, and was dropped.

## A closed loop on a cold cluster

With a time-out of 1 s, a cold caller's first calls grow for over 250 ms, which passed for an overload. Any partition with four calls waiting then refused the next, the loop repeated it at once, and that kept the overload going.
Now growth must last 600 ms, and a call is refused only if those ahead of it need over 150 ms. With 1 s of growth and backlogs of up to 500 ms, the p99 at twice the peak rose from 340 to 540 ms, so we went back on that.

## The result

13b430fe on 32 cores, three benchmarks at a time, with phases of 3 to 7 s after 10 to 25 s of warm-up. [Another entry](earlier-figures.md#overload) has the table. No earlier commit ran beside it, and it holds other work too, so no gain here is proved to come from these changes.
The host starved the first of three runs: the crowd got 24,000 writes/s with refusals at a p99 of 2.9 s, neighbours had a p99 of 164 ms with no hot key, and the rest ran out of time.

- **The crowd** got 213,000 and 266,000 writes/s, with 71,000 and 92,000 refusals, and writes waited up to 8.2 and 6.5 s. So refusals fell about eightfold, but those that remain are slow.
  We suspect the two places that send a call back after 1 s, the worker and the held writes. They were not counted by reason.
- **Goodput over 100%** means that the peak, taken just before, was too low. Through the gateway it was 117,000 and 99,000 writes/s. 4988d21c had given 90, 87 and 64% at twice its peak, and 74, 83 and 53% at ten times.
- **The gateway's ratio** is for writes without ids, on the disk store with its files in memory.
- **The cold closed loop** had no failed call in one run and 1,442 in the other, against 887, 1,830 and 5,057 before. A cold node of one core takes 0.7 to 1 s for its first answers, so only warming it up would end that.
- **Beside a hot key**, only the first timed phase of appends missed. On a busy machine such slow spells came a few seconds apart and then ceased, which fits a store's first flushes and merges running cold code. The warm-up was made three times as long for that, which was not enough.
- **The death** was timed on b4fa54cf, with 30,000 users and 400,000 requests/s offered. The peak of that shape was assumed to be half of that, not measured. The managers had decided within 0.14 s, so the rest is spent on the nodes or in the client. With 1,800 partitions, one run on a busy machine took 0.7 s.
- **Beside hogs**, six runs with 400,000 users were stopped at a limit of 130 s on the starved host, and gave nothing. Three with 100,000 users, nodes of one core and a spinning process on each core lost no member. They had no hog of the disk, and their answers were not checked.

## Held writes are a queue too

While writes were held for a saturated member, the worker had no queue, so shares grew. The held writes were then sent back after 1 s, which was the crowd's slow refusal. Since 324a21ad they count as a queue.

Three benchmarks ran side by side on 32 cores, the crowd with its files in memory. The second commit ran in turn with the first, and counted refusals by reason. Both later commits hold other work too.

| The crowd | Store | Thousands of writes/s | Refusals | Their p99, ms | Longest wait, s |
|---|---|---|---|---|---|
| 757b2252 | Memory | 194 | 57,559 | 1,737 | 8.4 |
| | Disk | 162 | 9,921 | 89 | 1.9 |
| With held writes counted | Memory | 228 | 2,873 | 125 | 2.2 |
| | Disk | 186 | 1,824 | 56 | 1.5 |
| 599b44e9 | Memory | 233, 282, 293 | 5,992; 4,026; 3,207 | 77, 60, 91 | 1.9, 1.9, 2.2 |
| | Disk | 232 | 3,532 | 41 | 1.5 |

The refusals that we sampled left their node within 4 ms of being read. So the rest is spent in sockets, in pauses of up to 44 ms, and in the clients.
One further run lost a node, and we took that for a needless failover. Repeating it showed that our counting had crashed the node, with a map that two loops shared.

Two weaknesses showed only on a starved machine, and stay. A share that nobody uses grows back to the most within 3 s. And clients relay around a node whose sockets wait for over a second, which adds work.

The other measures, in the same two rounds:

| | 757b2252, or with held writes counted | 599b44e9 |
|---|---|---|
| Java goodput at twice the peak, and at nine or ten times | 114 and 117% with a time-out of 1 s; 114 and 126% with the default; normal after 0.25 to 0.28 s | 88 and 89%, where only six times could be offered |
| The peak before that, writes/s | 114,000 | 182,000 |
| Redis clients that fill their sockets | 90 and 80%; 97 and 113% | 88 and 97% |
| The gateway against the Java client | 0.83, 0.85; 0.83 on the memory store | 0.84, 0.76 |
| Failed calls of a cold closed loop with a time-out of 1 s | None in two runs | None in one |
| Others' p99 with no hot key, and beside one, ms | 5.3 to 5.9; 5.2 to 6.9 | 2.9 to 7.3; 5.0 to 6.8 |

Nothing was changed for the gateway or for hot keys, so their better figures come from the conditions or from other work. Pacing a hot key at 6 calls a millisecond and not 16 gained nothing: 5.3 to 14.6 ms.

**Beside hogs**, three checked runs of `many-users.toml` shared one disk, each with its own program that wrote and synced on it. They took 15,000 to 19,000 writes/s, with no reconfiguration or copy in the measured time. In one, a disk counted as stopped for 0.55 s during the preload.
Two more, with nodes of one core and their files in memory on a busy machine, had no verdict.

All 2,500 drawn overloads among the seeds from 3710000000 passed on 06bd6810. On 1de3ca10, 10 of as many others had settled too late.

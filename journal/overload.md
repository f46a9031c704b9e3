# Refusing a burst quickly

## The problem

Five times the peak falls due in one second. A client sends a node only what it answers promptly, so most of a burst waits in the clients.
But each link may have 1,024 calls at its node, and 128 clients have 768 links. A node reads only 256 KB from clients in a turn, to keep its heartbeats on time.
So those calls waited in its sockets, where nothing could refuse them. At commit 47984d1, with a peak of 578,000:

| Clients | Attempts refused | Time to a refusal, p50 and p99 | Longest wait | Reconfigurations |
|---|---|---|---|---|
| 16 | 40,681 | 45 and 92 ms | 4,384 ms | 0 |
| 128 | 115,769 | 305 and 868 ms | 3,473 ms | 0 |

## What was built

Commit ed0f82e has three parts.

1. When more than 16 connections queue for a loop's turns, one that has been behind for 25 ms is read out. The node takes its share, 16 KB, and refuses the rest before it reaches a replica.
   A few clients are never refused this way, however far behind, so their backlog after a failover is treated as before.
2. That refusal says that the node is crowded. The client shrinks the link's window to what was kept, down to 16 calls, and for a second lets it grow by one for 16 answers.
3. A wait in the client's own backlog no longer counts as a late partition, while the node is answering. It had every client ask the backups and the managers about every partition.

`checks/bench/variations 560000 '^burst, 128'`, three rounds in turn on a machine of 32 cores that did nothing else, though its host was busy. No run reconfigured.

| Commit | Refusal p50, ms | Refusal p99, ms | Longest wait, ms |
|---|---|---|---|
| 17a52e8, before | 545, 408, 483 | 1,745, 1,171, 1,270 | 6,475, 4,562, 5,572 |
| 6c97ed7, with parts 1 and 2 | 72, 63, 66 | 440, 231, 255 | 5,348, 4,683, 4,411 |

A silent node at 70% of peak cost 869, 931 and 915 ms with all three parts (ab2eb35), against 899, 942 and 905 before (f8699ad).

In a burst, the longest wait is the time that it takes to work it off, and no refusal can shorten it.

## The other options

These ran on six cores of a machine that was overloaded by other work: nodes of one core, 128 clients, and 1.75 million writes in the burst. Compare only within a group.

| Option | Refusal p99, ms | Longest wait, ms |
|---|---|---|
| Before | 823, 918, 1,106 | 4,500, 4,928, 4,984 |
| Parts 1 and 2 | 243, 228, 375 | 5,873, 6,457, 7,839 |
| **All three** | 231, 153 | 5,267, 5,153 |
| | | |
| **An unused window stays at 1,024** | 281, 393 | 7,668, 7,421 |
| It shrinks to 256, so that a burst opens with a smaller flood (d0e210b) | 262, 255 | 7,565, 7,121 |
| It shrinks to 64 | 303, 250 | 8,152, 8,406 |
| | | |
| **16 connections a turn** | 324, 260 | 9,148, 8,452 |
| 48, with a third of the share each (d0e210b) | 451, 395 | 8,717, 8,330 |

So where the clients are short of cores, quick refusals cost about 5% of the rate at which a burst is worked off. The smaller resting window was within the noise, and would cost
any batch of calls extra round trips. A silent node at 240,000 writes/s from 128 clients, more than those cores could then carry, cost 4,270 and 3,526 ms, against 3,855 and 7,670 before.

## Earlier clients

At first nodes refused every crowd. Clients of 3ab6632 keep their window whatever they hear, so they repeated it all: 1.6 million refusals in a burst of 1.2 million, and a longest wait of
4,348 ms against 3,461. Now only a client of revision 3 is refused this way. Bursts from 128 clients of 0.1.0 and of 3ab6632 at new nodes, and from new clients at nodes of both,
had every request answered and checked, and caused no reconfiguration.

The emulator does not ration reading. Exploration takes the refusal as a rare branch instead, so the client's side is checked against the promises.

## The limit

A refusal takes about one round of the queue, in which each of 128 connections gets 16 KB, and the slowest take three. The time also includes the load generator's own pauses, of 20 to 70 ms while it holds a backlog.

## Wrong guesses

- That most refusals come from the first flood. Their number did not move with the resting window, so they come from windows that grow back.
- The first form of part 3 did not ask whether the node had been heard lately, and we thought that a test had caught it delaying a failover. The test's 300 ms was only a guess:
  the time is 345 ms with the rule and without. The condition stayed.

## A thousand clients, and a burst, later

`1,000 clients, 64 in flight each` had fallen from 625,648 writes/s to 392,845 by the first release, and the time to refuse a burst had risen from 92 to 255 ms. Refusing crowds came in between, so it was switched off for one round in three.
A machine of 32 cores, with the data in memory:

| | 1,000 clients: writes/s | Refusals | Burst: longest wait, s | Refusals (p99, ms) |
|---|---|---|---|---|
| 6bfe78a | 321,508; 400,169 | 557; none | 4.1; 3.4 | None |
| It refuses no crowd | 403,921 | None | 3.4 | None |
| 34ac053f | 174,176; 113,406 | 661,332; 1,066,113 | 7.0 | 2,653,715 (162) |
| It refuses no crowd | 165,936 | 424,848 | 8.8 | 2,801,648 (139) |

So that guess was wrong, and **the first release's two figures are still unexplained**. It refused nothing in this burst, which was sized for 400,000 writes/s.

**Both rows have got worse since.** The refusals are not those of a crowd. By our reading, the loop now takes requests faster than the worker runs them, so a backlog that used to wait in the sockets meets the node's limits and is sent again and again.
In a profile of a node on one core, sending and receiving took 17% with 1.4 refusals for each write.

All five runs of 34ac053f also reconfigured 148 to 661 partitions, with no fault. We suspect [moves off a saturated loop](shedding-load.md), but kept no logs. Two bursts and two crowds on 8 cores did not repeat it.
Not tried: leaving clients' sockets unread while the worker is behind.
Since then nothing is moved while three quarters of the nodes are saturated.

One later run of each on eight cores of a busy machine: the burst's longest wait was 4.7 s, with no reconfiguration. The thousand clients got 232,490 writes/s, and the managers' log shows one relief of a saturated loop, with 54 reconfigurations.

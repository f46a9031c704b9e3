# A node's death under overload

## The problem

When one of three nodes died at twice the peak, a light client waited 1.2 to 1.9 s. The aim is 1 s, and the managers had decided within 0.14 s.

A node works off a failure [oldest call first](oldest-first.md). An overloaded client's calls have waited for seconds before it sends them, so they are all older than anything that the failure has held up.
In an emulated trace, 1,750 configurations for which writes waited stayed behind such calls for 1.2 s, and so did the light client's calls.

## The options

These are emulated, on three slow nodes with 7,200 partitions, as in `DeathUnderOverloadTest`. Four clients offer nearly twice the peak, and a fifth makes 1,000 calls a second.
The table has that one's longest wait, which includes up to 0.4 s of ordinary queueing. A *light* caller has under half as many calls at the node as the average call's connection.
The rows are from seed 1, on commits up to an hour apart. Between those commits the same rule moved by up to 175 ms.

| Order | Kill, ms | Power loss, ms | Cost to an ordinary power loss, ms |
|---|---|---|---|
| By age alone | 2,472 | 2,018 | |
| A quarter of each turn for what has waited 200 ms, as it came (324a21ad) | 1,579 | 1,785 | 644 to 664 |
| After 200 ms, half of each turn as it came, light calls first | 1,164 | 1,316 | Not run |
| The whole turn so | 692 | 857 | 695 to 821 |
| After 200 ms, light calls first and the rest by age | 1,873 | 2,108 | None with equal clients |
| If a light call waits after 200 ms: light calls, configurations, and the rest by age | 755 | 1,011 | None with equal clients |
| The same, and configurations for which a light caller waits count as light | 754 | 1,004 | 644 to 777 beside a light client |
| The same after 100 ms | 649 | 913 | 644 to 801 |
| The same once 256 calls are over 100 ms older than the failure | 749 | 998 | None |
| **The same from the start, if most recent writes had waited 100 ms in their clients** | Under 1,000 | 776 | None |

With seeds 2 and 3 the last row but one gives 593 and 459 ms for a kill, and 791 and 852 for a power loss. Counting configurations as light gained nothing with seeds 1 and 2, and 190 to 200 ms with seed 3.

Every timer made an ordinary failover slower, since there the order by age is right. So the order changes only on evidence that ages mean something else: clients had backlogs before the failure.
The overloaded clients gain too. Their longest wait fell from 2.3 to 3.0 s with the second row to 1.9 to 2.1 s.

## On real processes

`checks/bench/busy-kill` offered 400,000 requests/s to nodes of two cores that took about 130,000 writes/s. They had 30,000 users, and their files in memory. Two other benchmarks ran on other cores.

| | The light client's longest wait, ms | In the seconds before |
|---|---|---|
| 757b2252, by age alone | 1,929 | 159 to 327 |
| The fourth row | 458; 461 | 145 to 193 |
| 599b44e9, the last row but one, with 300,000 offered and 150,000 taken | 253; 252; **1,610** | 150 to 225 |

## The first sign of an overload came too late

Calls that are older than the failure arrive only once the clients' windows have room, which took 140 to 350 ms in the emulator. Unrelated changes then moved the test's wait to 1,120 ms.
The real run of 1,610 ms has the pattern of the order by age, so the sign probably never came. One old uncommitted entry would have dated the failure too early. We kept no trace to prove that.

Now a node looks at the date of one write in 32 all the time, and knows of backlogs when the failure comes. Seeds 1 to 3 give 776, 588 and 634 ms for a power loss. Letting all work be ripe at once as well gave 976 and 688 with seeds 1 and 3, and was dropped.
Two real runs on a very busy machine, with 200,000 offered and about 100,000 taken, gave 395 and 250 ms. **It was not timed on a quiet machine.**

Callers that date their own ids by a clock that is over 100 ms slow look like a backlog. By the rows above, that can lengthen a failover by about 150 ms.

## Wrong guesses

- That the light client only needed a part of each turn. In the order of arrival it stood behind all the configurations.
- That letting it pass was enough. Its writes that were in flight wait for a configuration, like everyone's.

## What is left

With 16 overloaded clients the emulated light client still waited 1.9 s under the fourth row. The emulator does not ration reading, so their 16,000 calls stand before its own in the loop. Real nodes do, and were timed with fewer clients only.

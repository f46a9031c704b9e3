# The cost of a turn

## The problem

At 40% of the peak a write cost a node 31 to 39 µs, where it costs 12 at the peak. A client paid 27 to 33 µs for a call, where it pays 7. Release 0.6 and its successors were alike.
The loop was 90% busy at any load. It took about 5,500 turns a second, each with its packets, a sync, and wake-ups of two workers and the log's thread. Cheaper turns would only be more of them.

[Pacing](pacing.md) has the cure, but only for loops with six peers or more. It left out small clusters and clients, since a wait cuts the rate of callers that wait for each answer, and nothing told those from callers that do not.

## The choice

**A busy loop finds out by trying.** If it is a fifth busy and takes 3,000 turns a second, it tries a beat for 48 ms: a turn each 0.5 ms, and a packet to each peer after every second one. It keeps the beat if 92% of the calls still come.
From then on it does without for 48 ms in each second, to see whether more would. Trials that fail are repeated ever more seldom, down to one in 16 s. `Gathering` decides, and the same code serves nodes, gateways and clients.

- **Nothing wakes a loop on the beat.** The workers and the log's thread leave their results for its next turn, and so make no system call for them.
- **Trials go by the wall clock.** A call passes four loops, and one of them alone would see only a fraction of the harm.

| Option | Why not |
|---|---|
| A gap in proportion to how busy the loop is | 64 callers that wait for their answers keep a loop as busy as 38,000 writes/s do, and would lose two thirds of their rate. |
| A gap of a sixth of the usual answer time | The gap is in that time three times over, so it doubles it. |
| The client says whether its callers wait | It cannot see what an application's threads do. |
| One turn each millisecond | The median was 1.2 ms longer. What it saved was lost in the noise. |

## What it gives

Three nodes of two cores took 38,000 writes/s of `many-users.toml`, with inboxes of 2, on a quiet machine. [The cost of a write](cost-of-a-write.md#the-second-round) has the final figures beside the release.

| | A node, µs a write | The load and its client, µs a call | p50, ms | p99, ms |
|---|---|---|---|---|
| Without a beat, two runs | 31; 38 | 26; 34 | 5.6; 1.4 | 18; 9 |
| Only the clients keep one | 36 | 17 | 2.2 | 13 |
| All do | 26 | 15 | 5.3 | 18 |

The first run had a busy host, as did the last. **The price is 2 to 4 ms of the median.** `turn_gap = "0ms"` takes a node off the beat, and `spinFor` a client.

## Wrong guesses

- That a loop which has chosen the beat and one which has not could try the opposite at the same moment. Each then measured the other's change too.
- That counting sleeps would show short turns. A loop that is nearly full seldom sleeps, however short they are.
- That the beat would bring a write down to its cost at the peak. Handing work to three threads twice a millisecond still takes a fifth of the node, and the rest of the code runs about 1.5 times as slowly as at the peak, probably since a dozen calls overlap few of their cache misses.

## Not covered

The emulator has no beat. A fleet's loops were not timed with it: where they pace, that comes first, and they are as before.

# Placement

**Problem.** A node's heartbeats, connections and batching follow its number of peers, and placement
fixes that number. Few peers concentrate a failure's load; many make every node talk to hundreds and
make it likely that a few random deaths take all copies of something. Repairs and growth must not undo
the choice, and a choice of replacement must not scan 40,000 nodes.

All figures come from `PlacementTradeOff` in the manager's tests, which drives the real placement
classes with no protocol around them. Counts are exact; times are from one run on a shared 32-core machine.

## How many copysets

4,000 nodes in 80 racks, 300,000 partitions, 3 replicas. "Loss" is the share of 20,000 draws of 40 dead
nodes that include all three copies of some partition. Peers are the mean, with the range.

| Setting | Copysets a node | Peers | Worst extra primaries after a rack loss | Loss | Peers after 1 rack is rebuilt | After 10 |
|---|---|---|---|---|---|---|
| 2 | 3 | 6.0 (6-6) | +25% | 0.3% | 6.1 (6-8) | 6.9 (5-8) |
| 4 | 6 | 12.0 (11-12) | +15% | 0.7% | 12.2 (11-14) | 13.7 (11-14) |
| **8** | 9 | 18.0 (17-18) | +11% | 1.1% | 18.2 (17-20) | 20.6 (18-26) |
| 16 | 18 | 36.0 (35-36) | +7% | 2.2% | 36.4 (35-38) | 41.0 (38-44) |
| 32 | 33 | 66.0 (65-66) | +5% | 4.2% | 67.0 (65-70) | 76.1 (70-82) |
| random | 225 | 425.3 (408-441) | +4% | 24.4% | 430.1 (411-447) | 477.7 (458-497) |

With the protocol running, in the emulator with measured prices, on commit 4694f0f: `checks/bench/scale copysets-{4,8,16,32,0}`
(400 nodes at the fleet's load for each node and client, and a rack of 10 lost). The table above came out the same on that commit.

| Setting | Frames/s a node | Modelled cores a node | Write p99 of untouched partitions | Longest write wait | Reconfigurations |
|---|---|---|---|---|---|
| 4 | 3,965 | 0.289 | 3.6 ms | 362 ms | 2,250 |
| **8** | 3,991 | 0.290 | 3.6 ms | 361 ms | 2,250 |
| 16 | 4,132 | 0.295 | 3.6 ms | 361 ms | 2,250 |
| 32 | 4,558 | 0.308 | 3.6 ms | 361 ms | 2,250 |
| random | 8,436 | 0.414 | 7.1 ms | 364 ms | 2,250 |

Random placement doubles a node's frames and the p99, and takes 43% more of its processor. When only frames had a price it seemed to double that too.
Among the others the cost at peak is nearly flat, which I had not expected: heartbeats ride on frames that are sent anyway.
A first series kept the scenario's 10 clients, which measured prices saturate; every setting then showed the clients' p99 of 12 to 13 ms.

The default is 8. Doubling it buys 4 points of primary load for twice the peers and twice the chance
of loss. The starting model expected +25% at this setting; choosing the successor that leads least, one
partition at a time, gives +11%, so 4 would also be a fair choice for a fleet that is mostly idle and so pays for heartbeats.

## What failed first

- **Stopping at exactly 8 copysets a node.** 1,000 x 8 is not a multiple of 3, so two nodes had 7 and held 197
  replicas against 225. The count is now raised until the rounds are whole, which costs 18 peers for 16.
- **Replacing with the emptiest node, and sticking to it.** Partitions that lose the same node should go to the same
  replacement, or each adds two peers. That rule alone still left one node of 350 with 71 peers after a rack
  of 50 was rebuilt: whenever a choice fell behind, every open repair picked the same lagging node, since a pick adds only one replica.
  Counting half a copyset's worth for each copyset that a node has joined beyond its share keeps the same case at or under 32.
- **Trusting the draw with unequal racks.** For 5 nodes in 4 racks the first layout was uneven enough for the
  balancer to start copying on a new cluster. A layout that is not exactly even now has the balancer's moves
  applied before it is used. A test over 3,000 random fleet shapes demands that no first layout needs a move.

## Growth

Nothing moves while every node is within 8% of the mean. A receiver first takes partitions that join a copyset which it is already in.

| Growth | Copied | Needed for exactly even | Replicas after (mean) | Peers after |
|---|---|---|---|---|
| 12 to 18 nodes, 900 partitions | 31.2% | 33.3% | 138-162 (150) | 6-12 |
| 400 to 401, 30,000 partitions | 0.2% | 0.25% | 207-225 (224) | 17-20 |
| 400 to 600 | 30.7% | 33.3% | 138-162 (150) | 10-26 |

Primaries also move by load, but only off a node above 1.5 times the mean and 1,000 requests a second,
and only if that takes a tenth off it. One hot partition cannot be helped by moving it.

## Size

At 40,000 nodes and 3,000,000 partitions the layout takes 0.6 s, layout and index together 1.7 s, and the
11,250 replacements for a lost rack 0.6 s. Consecutive partitions share a copyset, which keeps route pages small.

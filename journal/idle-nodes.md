# What an almost idle node costs

[4,000 real nodes](two-fleets-again.md#4000-nodes) kept their machines 85% busy at 25 writes/s each, with 17 nodes on four cores. The aim was to cut that fivefold. **It was not cut.**

## Where it goes

This is 18 nodes with `--small` and 1,350 partitions in streams, on four cores, with the data on tmpfs and no TLS. Each figure is one run of 22ded6dae on a busy machine, from `/proc`.

| For each node | Peers | Share of a core: idle | At 25 writes/s | The loop's wake-ups a second | Segments that it sends a second |
|---|---|---|---|---|---|
| Defaults | About 12 | 5.8% | 12.6% | 303; 529 | 240; 416 |
| `copysets=3`, `heartbeat=100ms` | About 6 | 3.1% | 9.9% | 94; 310 | 96; 151 |

So 17 nodes take 2.1 of four cores, and the tunnels that carried their 7,000 segments a second each way will have taken most of the rest.

**The cost is for each wake-up,** at about 170 µs of the loop's time. A profile has no method above 3% but the scheduler's switch and the dispatch of interfaces, which we read as cold caches.
Nothing in it follows the partitions or the size of the fleet. Half of the wake-ups are heartbeats, and the others are a write's nine or so steps on three nodes, none of which shares its turn at that rate.

## What stands in the way

- With no heartbeats at all the cost would only halve. Slower ones lengthen every failover, which is what the product is for, and a node with a machine of its own does not miss 6% of a core.
- Ticks that fall together on all nodes would let one wake-up read many heartbeats. That needs clocks that agree within a millisecond, and makes all the nodes of a machine run at once. It was not tried.
- The writes' half falls only if they wait for each other, which [pacing](pacing.md) does from about ten times this rate.

By this cost, 240 machines would not carry 500,000 writes/s, so the real 4,000 were not run again.

## The managers at 4,000 nodes

`scenarios/scale/calm.toml` has all nodes pause for 5 to 300 ms every 3 s, and then loses a rack. It was run with `scenarios/scale/prices.toml`, which was not fitted anew. The aim was that the managers stay calm.

| Build | Nodes | Configurations a second | Cores of the three managers | Longest wait: pauses alone | The rack |
|---|---|---|---|---|---|
| fdcf8abf1 | 400 | 2,000 | 1.25 | 0.40 s | |
| 1e653c375 | 4,000 | 3,500 | 1.4, with the leader full | 0.60 s | **4.0 s**, and learners waited over 15 s to be taken back |
| b563bef26 | 4,000 | About 2,000 | 1.0 | 0.57 s | 0.73 s |
| 590833f72, with `cpu_percent = 175` again | 4,000 | 30,077 in all | 2 to 3 | **4.2 s** | **13.9 s**, 6,369 calls unanswered, and P4 broken |

The second and third rows had lost the scenario's `cpu_percent = 175`. With it back, the scenario fails. That was not traced, and the same build was not run without it, so a regression is not ruled out. Its 40 clients were also full.

Nearly each pause has a backup left out and taken back, at about twelve messages to and from the leader. That grows with the fleet, and a real failure then queues behind it.
Since d9b07feef the fleet's nodes [share a budget](leaving-backups-out.md) for changes that a single pause causes, and the last row broke no promise. Its 7 s still include the start, when every node has its share unspent.
On paper that part of the leader's work stays the same with ten times the nodes. Their reports do not, and were not measured apart.
The first runs also showed [clients that kept loading pages of routes](bugs/one-route-reloads-a-page.md).

# A lone write

## The problem

The aim is 1.5 times the floor of two round trips and one sync. A blocking call took 2 to 3 times that. The floor wakes a thread four times, and a write eight: the client's loop, the primary,
the backup, its log's thread, the backup again, the primary, the client's loop and the caller. In a virtual machine each costs 40 µs or more.

## Options

`checks/bench/typed/run`, one blocking caller, the median in ms. Each figure is one run, and a floor was measured with each.
The commit "Try small syncs on the loop, and spinning in place of sleeping" has the code.

| | Wake-ups | 32 cores, shared (floor 0.25 to 0.33) | 8 cores (floor 0.15 to 0.22) |
|---|---|---|---|
| As it is | 8 | 0.85 | 1.40 and 1.13 |
| Small syncs run on the loop | 6 | 0.75 | 0.76 |
| The nodes' loops spin for 0.5 ms after a turn | 5 or fewer | | 0.75 |
| The caller spins | 7 | | 0.98 |
| The client's loop spins | 7 | | 1.04 |
| **The caller and the client's loop spin** | 5 | 0.47 | |
| The same, and syncs on the loop | 3 | 0.54 | 0.48 |

On the 8-core machine the floor's two threads seem to share a core, so its round trip of 0.018 ms wakes no idle core at all. No option comes near 1.5 times that.

## The choice

Nothing changes by default, so **the aim is missed**. A sync on the loop would turn a disk's hiccup of 700 ms into a failover, stop the node's reads meanwhile, and be invisible to the emulator.
Nodes that spin would use a whole core in the sparse shape, whose cost decides the fleet's size.

A client that wants it can spin, with `Cluster.spinFor`. It risks nothing but its own two cores, and only around its calls. As built, in one run that
alternated, the medians were 0.53 and 0.56 ms without and 0.44 and 0.51 with, on a floor of 0.27. That is 2.0 times the floor, and 1.6 to 1.9.

## A wrong guess

That the hand-off to the log's thread was the largest part. On the larger machine it was worth 0.1 ms. The client's own wake-ups then seemed to be worth nearly 0.4, but on a calmer machine they were worth under 0.1.

## Borrowed turns, alone

They were to go if they gave under 10%. `checks/bench/typed/run` with one blocking caller and the disk store, three rounds in turn on a busy machine, two phases each:

| Median, ms | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| A waiting thread takes a sleeping loop's turn | 1.33; 1.02 | 1.01; 1.00 | 1.16; 1.14 |
| It never does | 1.42; 1.44 | 1.85; 1.57 | 2.22; 1.40 |

They save about 30% there, and stay. A busy host makes wake-ups dearer, and an idle one was not timed.

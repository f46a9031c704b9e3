# Reads under a lease, or confirmed by a round

## The problem

A primary may answer a read only if no successor has taken a write. With leases it knows that from its clock, and a
successor must wait out the grace. With `--set lease=0ms --set grace=0ms` it asks its backups instead, once for all the reads
of a turn. That needs no clock, and a successor need not wait.

## Measured

Real processes: three nodes of two cores on a busy machine, default timing, one run each
(`checks/bench/variations 240000 '^(reads|light|killed)'`).

| | Leases | Rounds |
|---|---|---|
| Read p99 at 1,000 reads and 1,000 writes a second | 0.66 ms | 1.02 ms |
| Reads/s with 2,560 in flight | 1,553,527 | 1,636,142 |
| A node's cores at that rate | 0.90 | 1.42 |
| Longest write wait, a node killed at 168,000 writes/s | 719 ms | 719 ms |
| The same on six unpinned nodes at 1,400 writes/s (`ONLY=^kill checks/bench/faults drill --store memory`) | 572 ms | 404 ms |

The emulator, with 24 nodes, a heartbeat of 50 ms and a suspicion time of 350 ms (`checks/bench/suspicion`):

| | Leases | Rounds |
|---|---|---|
| Read p99 | 0.65 ms | 1.30 ms |
| Frames a second for each node | 1,548 | 1,859 |
| Longest write wait, a node killed | 301 ms | 141 ms |
| The same, a node silent | 342 ms | 342 ms |

## The choice

Leases stay the default. The grace runs out while a silent node is still being suspected, so rounds do not shorten the worst
wait, only that after a killed process. They cost a round trip for each read, and about half as much CPU again under heavy
reading. They are the right setting where clocks cannot be trusted.

## Wrong guesses

- That rounds would lower the peak read rate. One round serves a whole turn's reads, and with leases the nodes were not
  the limit.
- That the loaded real cluster would show the emulator's gain after a kill. Only the lightly loaded one did, and the
  cause was not traced.

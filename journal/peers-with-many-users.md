# JRaft and Cassandra, with many users

## The problem

The disk store was said to be 3.1 to 3.6 times as fast as JRaft. That was with 6,000 users, who fit in the caches, and 400,000 cut its rate by more than half.
Nor would a chat company write its own store on JRaft: it would take Cassandra. A new store needs both as baselines, on the data that users have.

## Choices

- **The peers read the scenario file.** Their users, sizes and mix were constants copied from it, and could drift.
- **One load and one check**, behind a `Client` and a `Cluster` for each kind of peer. JRaft's reads had never been checked. The check demands what quorums promise, so that it holds for both.
  It failed each of five bugs planted in JRaft's inbox (a flag, a body, a count, an ignored delete, a short page), and Cassandra at consistency `ONE`.
- **Cassandra gets the cheapest schema that a chat company could ship**: one statement a call, with no read before a write. Server-given ids, trimming and exact counts need Paxos, which would have made it an easy target.
  The read mark is a static column, so a list is one read. A table of its own for marks was not tried.
- **JRaft's preload logs no bodies.** It never cuts its log, so 11 GB a node would have taken twice that on disk.

## Tuning Cassandra

These are leads: single runs on a busy machine, with one core a node and 15,000 users. Each figure is writes/s over 20 s.

| Setting | 256 in flight | 64 | 1,024 |
|---|---|---|---|
| `batch` sync, 64 writers, G1 | 3,093; 3,174 | 2,635 | 2,380 |
| `group` sync of 5 ms, 128 writers, G1 (chosen) | 4,091; 3,759 | 2,150 | 2,000 |
| `batch` sync, 32 writers, the parallel collector | 3,108; 3,074 | 3,630 | 2,227 |

- Its first three windows gave 675, 1,312 and 2,680, while the compilers took 50 s of the core. A usual warm-up would have halved its figure.
- With 1,024 in flight most calls were hedged, and the driver lost its connections. The likely cause is its limit of 256 abandoned calls, which is now raised. That column was not run again.
- The driver hedged `CREATE KEYSPACE` too, which then failed as a duplicate.

## Results

[Another entry](earlier-figures.md#many-users-beside-jraft-and-cassandra) has the table. JRaft is as fast with 400,000 users as it was with 6,000, so the whole lead over it is gone.
Its three groups pay nothing for partitions, and it keeps every header on the heap. Over three nodes a write cost it 129 to 179 µs of processor time, and Cassandra 466 to 492, reads included.

Two guesses were wrong:

- Cassandra's preload was put at 90 s and took 124 to 146. So a limit of 280 s a round cut off every kill, and the first round's peak.
- With no leader, a pause was expected to cost it little more than the hedge's 200 ms. It did at 500 calls/s. At 70% of peak it cost seconds.
  On the busy machine it was 4.1 s with hedging, and 5.9 s without. A kill at that load gave no figure in either run: calls timed out, and one run failed and the other was cut off.
  The cause is unknown. The load never gives a call up and retries after 20 ms, which may keep an overload going. Try a back-off before blaming Cassandra.

## Figures that this replaces

Beside Aeron, a busy machine flattered the memory store, since a quiet one gives 0.47. Both have 4,096 writes in flight, on 8 cores of a busy machine of 32.

| Aeron: writes/s | p99, ms | Understudy: writes/s | p99, ms | Ratio |
|---|---|---|---|---|
| 426,543 | 27 | 338,653 | 30 | 0.79 |
| 521,806 | 17 | 358,791 | 27 | 0.69 |
| 554,534 | 16 | 425,140 | 24 | 0.77 |

`bc16f0af` and 6434e623 ran in turn, three times each, on eight cores of an otherwise idle virtual machine: `drill --cores-per-node 2` with two clients.

| Writes/s (p99, ms) | 6434e623 | `bc16f0af` |
|---|---|---|
| Disk store: `scenarios/full-inboxes.toml`, 20 s after 30 s | 107,000 to 132,000 (33 to 40), in the two runs that ended in time | 97,000 to 142,000 (31 to 45) |
| Memory store: `scenarios/cost-per-write.toml`, 8 s after 16 s | 428,000 to 476,000 (21 to 23) | 377,000 to 435,000 (23 to 26) |

The memory store's median is 7% lower. On disk each build's slowest run had a busy host, and that of `bc16f0af` had 62 reconfigurations with no fault.

## Beside the store of runs

[The earlier figures](rates-before-0.7.md#beside-other-systems) has the three rounds. The peers were measured for 20 s, JRaft after 30 s of warm-up and Cassandra after 45. Cassandra still rose from 7,000 to 11,500 writes/s in those 20 s, so a longer warm-up would give it a tenth more.
JRaft's peak is the mean of its seconds, since the record of its p99 was cut off. The memory store's drills were marked as failed: their p99 was over the scenario's limit of 20 ms, and their full reports were not kept.

# Two fleets on real machines

## The questions

1. Do 200 server cores carry 1.5 million writes/s for 60 million users at a p99 of 50 ms? Do they lose a rack within 0.6 s, and at half that rate a zone within 1 s?
2. Do 4,000 node processes with 300,000 partitions lose a rack of 50 within 1 s, and rebuild it without stalling writes?

Both with default settings, the disk store, TLS and every answer checked. One machine of 32 cores leaves them open. These are single drills of `scenarios/scale/many-nodes.toml` on 7d1ced39, which still had RocksDB:

| Shape | Writes/s | Result | What it cannot show |
|---|---|---|---|
| 6 nodes of 4 cores and 2 loops, 900 partitions | 180,000, the first question's rate for each core | 14 of 24 cores busy, a p99 of 94 ms, and 489 ms for a power loss | A loop had 4 peers and 6 clients, where the fleet's have 16 and 24. So its batches were five times as large. |
| 200 nodes with `--small` | 15,000 | Overloaded, while the host took a fifth of the time. Cold nodes made writes wait 16 s, and later waits were 1 to 8 s. | 4,000 processes do not fit. Nor do the managers' and clients' 4,000 connections each. |

So a slice of 12 server machines comes first, to size both fleets, and then each fleet once.

[The later runs](two-fleets-again.md) are compared with the results. This is what each run showed.

## The slice

**Idle nodes are not free.** Seventeen on a machine of four cores took 50 to 70% of it with no load: 1.1 cores in their loops and 0.85 in the tunnel. Each sends 490 packets a second, as heartbeats to 16 peers and their acknowledgements.
The profile is flat. So 4,000 nodes got 960 cores, where an earlier build with slower heartbeats had 616, and still carried half its rate. We left the heartbeats, since they buy a detection in 250 ms and cost a real machine 6% of a core.

**A heap that grows.** With one node on each machine, 375,000 writes/s had a p99 of 115 ms, and waits of 1.9 s from one node. Of that node's samples, 9% were in Shenandoah touching new pages under its heap lock, or waiting for that lock.

| Heap, on 16 GB | Outcome |
|---|---|
| 4 GB touched, growing to 8, with a soft limit of 4 | The above |
| 8 GB touched, with that soft limit | **A mistake.** Java 17 ignores a soft limit below `-Xms`. Garbage filled 87%, each cycle raised the alarm of a full heap and replaced the service's instances, and the page cache had only 3.6 GB. |
| **4 GB, fixed, collected when half full** | Chosen. About 0.4 GB is alive. No alarm and no full collection on 48 nodes. Its gain was not measured alone. |

## 4,000 nodes

The managers' part is no longer the long one. For the killed rack, verdicts came from 307 to 416 ms, decisions by 575 and first commits by 801. For the rack that was cut off, all decisions came within 300 ms of the first verdict.

| Found | What became of it |
|---|---|
| The longest waits, 2.3 and 3.2 s, ended when starved nodes were set aside. | Open. |
| Four needless elections in 130 s, three of them during the rebuild. | Timed inside the emulator on a busy machine, a batch of 1,000 moves took the leader 165 ms, and one of 3,250 waiting copies 75 ms. With at most 200 moves and 2,000 reviews they took 76 and 23. The hosts also took up to 37% of the managers' time, so that need not be the cause. Not run again. |
| A new leader tried all slow nodes again. | [Mended](bugs/new-leader-retries-slow-nodes.md). |
| A slow node whose links had been closed was judged silent 0.7 s after it was tried again, five times. | Open. We think that its new links' handshakes take longer than the suspicion time. |
| A cold client got hardly an answer for about 10 s, and 20 on a slow machine. | Open. [We had extrapolated 10 s](cold-clients.md). |
| A lost copyset goes whole to one node, so about 450 nodes took all the copies. In the emulator, evening out then made 16% more. | Open. |

## 48 nodes, the first time

It carried the rate at a p99 of 160 ms, and then **collapsed with a third of its processors idle**. Writes waited 23 s in the round with a rack's loss and 38 s in that with a zone's. In the end it took 1.03 million writes/s at a median of 4.5 s, and 3,807 requests stayed unanswered.
The store had outgrown the page cache, early because of our heap of 8 GB, though a node read its disk only a thousand times a second.

- A partition waited for each miss in turn, by way of a paced loop. Fetching for the calls behind it had not been connected to the new store.
- Each miss made a new instance, which applied all the partition's pending writes again. That was 39% of the worst nodes' workers.

The emulated fleets have the memory store, so they could show neither. The zone's return also [passed the lead round](bugs/returning-zone-moves-the-lead.md).

## The second time

The question was whether that is mended, also when the store outgrows the page cache. With a file in memory that left the cache 3.4 GB, the rate held at a median of 39 ms. The zone came back with no election and no verdict. The changes were not measured apart.

The tail was worse than in the first run's first round. One machine's host took 35 to 50% of its time, and after the preload every verdict for load named that node. We kept it, since a fleet has such machines.

- It lost primaries only 13 s or more into a round, and seems to have got them back in the pauses between rounds.
- It was dropped six times. The log had often moved on, so it was refilled by copies, and then fell behind again.
- The zone was lost while 172 partitions still lacked that node, so they needed stand-ins, which took up to 5 s.

So the next thing to mend is a machine that stays too slow: it should be relieved within a second or two, and replaced after its second time aside.

## The emulator

Prices were fitted anew, with four cases side by side on 32 cores. A wake-up and a frame now cost 4.8 and 36.3 us, where they were 36.6 and 10.2; as before, only their sum means much. A zone's loss among 300 large nodes took 701 ms with them and 721 without.
They are in `scenarios/scale/prices.toml`. The defaults stay, since other prices would change the course of every seed that is on record.

With 300,000 partitions that loss takes 3.2 s. The verdicts are in by 261 ms, and the rest is 7.5 us for each partition at the leader. The fit is older than the cheaper decisions of 4894f40a, so it probably errs high.

## Spent

The slice took 8 core-hours, the 4,000 nodes 162, and the 48 nodes 66 and 57.

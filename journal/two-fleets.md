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

The first fleet's first run collapsed, so it runs again: is that mended, also when the store outgrows the page cache?

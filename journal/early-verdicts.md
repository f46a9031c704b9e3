# Early verdicts

## The problem

Of the 700 ms that a write waited for a dead machine, nearly all was the suspicion time. That time is long only because a live process may
pause ([suspicion-time.md](suspicion-time.md)). The leases would allow a successor after 360 ms. So we looked for evidence that tells a dead machine from a paused process.

## Options

1. **Wait out the suspicion time** (fb5476d).
2. **Correlated silence** (7e47afa). Peers complain after 250 ms of silence, and the managers act if two machines of one rack are accused by most of their peers. It needs nothing from the transport.
3. **The kernel's silence, after 250 ms** (08c4e29). A paused process's kernel still acknowledges segments, and `TCP_INFO` says whether it has.
4. **The same after 300 ms.** Chosen.

In the emulator: 24 nodes in 8 racks, 600 partitions, 4,000 requests/s, four seeds. A cell is the longest write wait in ms and, for a hiccup, the most reconfigurations.

| | 1 | 2 | 3 | **4** |
|---|---|---|---|---|
| A machine loses power | 691 | 701 | 352 | 352 |
| A rack and the manager leader do | 703 | 361 | 361 | 361 |
| A rack's processes pause for 500 ms | 504 (0) | 361 (715) | 504 (0) | 504 (0) |
| Six machines in turn lose all packets for 200 ms, at 100 requests/s | | | 299 (1,085) | 299 (0) |

Option 2 does nothing for a single machine, and fails over a rack whose processes pause together. Option 3 failed machines over for blips of 180 ms, since on a quiet link the silence begins up to
a heartbeat before the outage. Another 50 ms costs nothing, because the successor owes the grace in any case.

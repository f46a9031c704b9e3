# Early verdicts

## The problem

Of the 700 ms that a write waited for a dead machine, nearly all was the suspicion time. That time is long only because a live process may
pause ([suspicion-time.md](suspicion-time.md)). The leases would allow a successor after 360 ms. So we looked for evidence that tells a dead machine from a paused process.

## Options

1. **Wait out the suspicion time** (fb5476d).
2. **Correlated silence** (7e47afa). Peers complain after 250 ms of silence, and the managers act if two machines of one rack are accused by most of their peers. It needs nothing from the transport.
3. **The kernel's silence, after 250 ms** (08c4e29). A paused process's kernel still acknowledges segments, and `TCP_INFO` says whether it has.
4. **The same after 300 ms** (13b857d). Chosen.

Options 2 to 4 also settle a cut as soon as its complaint is firm, and give up a disk that hangs alone in half the time.

In the emulator: 24 nodes in 8 racks, 600 partitions, 4,000 requests/s, the worst of four seeds. A cell is the longest write wait in ms and, for a hiccup, the reconfigurations.
One needless failover with its return is about 260.

| Emulated | 1 | 2 | 3 | **4** |
|---|---|---|---|---|
| A machine loses power | 691 | 701 | 352 | 352 |
| A rack and the manager leader do | 703 | 361 | 361 | 361 |
| A process pauses for good | 691 | 701 | 691 | 690 |
| A disk hangs | 1,585 | 817 | 817 | 816 |
| A primary is cut from a backup | 905 | 710 | 710 | 709 |
| A rack's processes pause for 500 ms | 504 (0) | 361 (715) | | 504 (0) |
| Six machines in turn lose all packets for 200 ms, at 100 requests/s | 299 (0) | 299 (0) | 299 (1,085) | 299 (0) |
| The same for 300 ms, at the full rate | 695 (0) | 696 (1,554) | 444 (1,634) | 466 (1,610) |
| 1% loss on every node, mean of 24 seeds | 895 (101) | | 892 (99) | 952 (96) |
| 5% loss, the same | 2,871 (2,804) | | 2,915 (2,950) | 2,955 (3,056) |

On real processes, with `checks/bench/unplug`: one run each, on 4 cores that other runs shared. In brackets are the verdicts.

| Real | 1 | 2 | 3 | **4** |
|---|---|---|---|---|
| `node` | 764 | 751 | 390 | 396 |
| `rack` | 787 | 362 | 345 | 393 |
| `rack-and-leader` | 785 | 379 | 351 | 351 |
| `paused` | 781 | 764 | | 758 |
| `cut` | 867 | | | 757 |
| `deaf` | 988 | | | 675 |
| `rack-pause-500ms` | 529 (0) | 400 (2) | | 529 (0) |
| `blips-200ms`, at 20 requests/s | | | 544 (2) | 518 (0) |
| `blips-300ms` | 774 (0) | 726 (3) | | 608 (6) |
| `blips-500ms` | 812 (0) | | | 362 (6) |
| `stalls-300ms` | 311 (0) | | | 489 (3) |
| `stalls-500ms` | 534 (0) | | | 375 (6) |
| `loss-1%` | 275 (0) | 266 (0) | | 436 (0) |
| `loss-5%` | 1,579 (2) | 1,790 (5) | | 1,713 (4) |
| `full-link` | 908 (0) | | | 507 (0) |

With 24 nodes on three virtual machines at 3,000 writes/s, cutting one machine off cost 806 ms with option 1, and 446 and 393 ms with option 4. That and the row at 20 requests/s predate the fixes under "Wrong guesses".
Neither 1 nor 4 gave a verdict in a drill whose burst made writes wait 8 to 14 s, or when nodes paused for 400 ms with 2,000 calls of 8 KB open.

## The choice

Option 2 does nothing for a single machine, and fails over a rack whose processes pause together. Option 3 failed machines over for blips of 180 ms, since on a quiet link the silence begins up to
a heartbeat before the outage. Option 4 waits for a heartbeat and one retransmission, timed exactly and not at the next tick, so its complaints are about 25 ms later. At 24 and 400 emulated nodes that
cost nothing, because the successor owes the grace anyway. Where the managers are the limit, as at 4,000 nodes, it adds to the wait.

**The price is that a machine which vanishes for 300 to 500 ms now loses its roles.** If its packets were lost, writes gain by that, since TCP would take 600 ms or more to recover. If it only stalled, as
under a hypervisor, they can lose. We did not put the limit beyond a second retransmission, since that is the suspicion time again.

## What a wait now consists of

| Fault | Evidence, ms | Then | Why the evidence is not awaited for less |
|---|---|---|---|
| A dead rack | 300 | 15 ms for the probe, the decision, and the rest of the 360 ms grace | One retransmission. |
| With the leader | 300 | The election ends meanwhile. | |
| A paused process | 700 | 15 ms for the probe, and the decision | A starved or collecting process looks the same. With a suspicion time of 500 ms, pauses caused failovers. |
| A partial cut | 700 | The decision. The 200 ms for other peers to speak now run from the early complaint. | One link's silence is explained by two lost segments, which cost 600 ms. |
| A hung disk | 750 and up to a tick | The decision. The primary resigns, so there is no grace. | Not tried: we have no figures on how long healthy disks stall. |

Among 408 real nodes, the verdicts on a rack and its 5,400 new configurations took 40 to 80 ms from first to last. A node that is heard but hears nothing still costs 1,266 ms in the emulator, because it
goes on renewing its leases. On Linux its sends stop for want of acknowledgements, and it gets an early verdict.

## Wrong guesses

- **That a node which has lost most of its peers is the one cut off.** When the largest of three racks fails, every survivor has, so nobody complained early: 650 to 736 ms with 4 to 25 nodes. The bar is now three quarters, which
  gives 326 to 362 ms. One of two racks still costs the suspicion time.
- **That it may complain again as soon as it hears its peers.** After a blip of 250 ms on the whole network, connections recover one by one, and the first accused the last in 12 seeds of 12. A node now holds back for a suspicion time: 0 of 12.
- **That an accused node gets no new roles.** Between two verdicts on one rack the balancer handed primaries to the second dead node, which cost a second grace: 678 ms. It now leaves accused nodes alone.

## Left open

- **Needless elections.** The managers replace a leader whose kernel is silent for 200 ms, so six blips of 200 ms caused six elections, with no write held up. At 275 ms there were none, and a rack with the leader cost the same at 400
  emulated nodes (355 to 361 ms, against 422 to 432 with no early election). We kept 200 ms: `ElectionTest` demands a new leader within 250 ms, and it leaves a large fleet's new leader more time to greet its nodes.
- **A rack's return can now cost as much as its loss** ([real fleet](../docs/real-fleet.md)). After a healed cut we suspect clients with old routes, which trust a deposed primary that answers pings for 600 ms. After a restart we suspect cold nodes
  that are admitted after one steady second. With three nodes restarting on one core, waits of up to 440 ms followed their admission in two restarts of two, and in none of two when admission took 4 s. That is too little evidence to leave partitions short for longer.

## Upgrading

A node sends early complaints only to managers that understand them. From 3ab6632, `cluster restart` under load upgraded six nodes and three managers with a longest wait of 89 ms. New nodes with old managers
lost a rack and the leader in 937 ms, by the old rule.

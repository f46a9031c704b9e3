# The packets of a fleet

## The problem

On 18 machines of 4 cores, sending took 25 to 30% of all cores at any rate, while every thread waited for a core. The loop's own share of that is small, 13% of a core. The rest is the machines' tunnel.
Fitted to two rates of one run, the tunnel takes about 100 µs for a send and the one that comes back, and 10 ms for a megabyte. At 31,000 writes/s a node that is 76% of a core for the sends, and 18% for the bytes.

**The limit** is one send for each connection in each gap of 8 ms. With 16 peers and 28 clients that is 5,500 a second. The nodes made about 6,900, in 13,800 packets. We found three causes.

| Cause | How we knew |
|---|---|
| **Pacing switched itself off.** It gave up when peers' reads had 8 KB on average, and at a fleet's rate the gap itself makes them so large. One running copy did the same. | The fleet's profiles had the beat and direct sends, which a paced loop never runs. |
| **Segments were cut at 2,000 bytes,** for [paths that lose longer ones](bugs/path-drops-large-packets.md). These links carry 60,000. A peer's 6 KB were four packets, and drew acknowledgements. | The packets had 1.3 to 1.7 KB on average. |
| **Clients are most of the connections:** four fifths at full size. | Counting. |

## What was changed

1. **The size of reads no longer counts.** Large frames and full reads had ways around the gap already. A frame that overflows the 16 KB that are held now starts the next 16 KB, where it went alone.
2. **A path shows that it carries long segments.** If a machine has a link for them, its dials ask for 17,000 bytes, which hold a record of TLS. Ahead of TLS each side sends that much. If a kernel has no acknowledgement after 200 ms and two round trips, the connection is reset, and dialled again with 2,000 (`JumboTrial`).
3. **In a crowd of 32 connections, a node writes to a busy client in every second gap.** A client with 32 links whose answers take over 48 ms gathers for up to 16 ms, and not 8. An answer is one of a write's four hops, so this costs it half a gap on average.

| Other ways to long segments | Why not |
|---|---|
| Lift the limit, and fall back once a connection stalls | Behind a bad switch every pair of processes would first stall for seconds. |
| A setting | Few would find it, and a wrong one hangs large writes for good. |
| Trust `net.ipv4.tcp_mtu_probing` | It is off by default, and a dialler sees only its own. |
| Probe with datagrams | They can take another path than TCP, or meet another firewall. |

## What it gives

On the 18 machines, at 562,000 writes/s and at the peak. Each row is one run. The last had other, quieter machines and all that day's other changes, so only its packets belong to this page.

| Build | A node's packets a second | Its sends | Sending, % of the cores | p50 / p99, ms | The peak, writes/s |
|---|---|---|---|---|---|
| Before | 13,800 | 6,900 | | 61 / 279 | 870,000, and 817,000 when colder |
| Long segments alone, behind a switch | 8,500 | 7,400 | 27 | 49 / 164 | 941,000 |
| With pacing that stays on | 6,300 | 6,100 | 26 | 39 / 172 | 1,111,000 or more |

At 750,000 writes/s that last build made 5,300 sends, which is about the limit above, and sending took 24% of the cores where it had taken 29 on the first machines.

`checks/bench/tunnelled/run` gives one node cores of its own and a tunnel that takes about 25 µs a packet, with TLS. Each row is one run, with every answer checked. The first two are of nine nodes and 32 clients on an idle machine, and the others of seven nodes on a busy one, where the watched node had two cores.

| Each change by itself | Writes/s | Packets in / out, thousands a second | The tunnel, % of a core | p50 / p99, ms |
|---|---|---|---|---|
| Short segments, the old rule | 213,000; 289,000; 355,000 | 14 / 16; 14 / 16; 14 / 17 | 89; 91; 96 | 26 / 154; 50 / 1,368; 95 / 799 |
| Short segments, **1** | 211,000; 287,000; 363,000 | 14 / 14; 15 / 15; 15 / 16 | 84; 89; 94 | 25 / 60; 29 / 77; 44 / 336 |
| 24 clients, long segments, no pacing at all | 98,000 | 16 / 15 | 79 | 14 / 68 |
| The same with **1** and **2** | 97,000; 121,000 | 7.1 / 5.2; 6.0 / 4.4 | 35; 35 | 22 / 74; 27 / 50 |
| 64 clients, **1** and **2** | 98,000; 128,000 | 16 / 13; 18 / 15 | 76; 80 | 17 / 35; 18 / 46 |
| The same with **3** | 98,000; 128,000 | 15 / 11; 15 / 11 | 69; 65 | 18 / 38; 21 / 62 |

With short segments this tunnel is full either way, and the first run's host was busier than the second's, so **1** by itself shows little there. **3** saves a quarter of the packets that leave, and the waits were no shorter for it, on a node that had time to spare. Its clients' part was not timed, since they had only seven links.

## What it costs

- **A path that begins to lose long packets under open connections** stalls them until they are replaced. A write of 20 KB took 2.1 and 2.5 s (`checks/bugs/fleet/path-begins-to-drop-jumbo-frames`), where short segments never notice. **So long segments are off,** and `-Dunderstudy.longSegments=true` turns them on: a default may not get worse under a fault for the sake of speed, and a network without jumbo frames gains nothing. A path that loses them from the start costs each dial 200 ms, and that write took 0.1 s.
- A dial over such links takes one more round trip, and 34 KB.
- A listener of release 0.7 or earlier takes the sample for a failure of TLS, and logs that, at most once a second. The second dial works, which we saw with real nodes of 0.7.
- A write takes a few milliseconds more wherever pacing had been off.

## Wrong guesses

- That every client could gather for 16 ms. A story of six nodes, in which a slow one is relieved, then had a write wait 1.5 s where 0.4 are allowed. We did not trace that, and kept the longer wait for large fleets, where it has more to save.
- That the tunnel's cost was for each packet. With 40% fewer packets and as many sends, its share hardly fell.
- That a lost sample shows as segments in flight. A link that refuses a packet at once leaves it unsent, and the nodes never met. The trial now counts acknowledged bytes.
- Two benchmarks said that long segments made things worse. Netty settles who sizes a socket's reads at the first one, which the sample had become. So pacing saw no dialled peer, and was off.
- We told ourselves from the profiles that the fleet was hardly ever paced. Its counters say 190 sends a second on a connection, against 125 when fully paced and 1,000 when not at all.

## What stands in the way

The nodes are at one send for each connection and gap, and sending still takes a quarter of their cores. What is left is a longer gap, which every write waits for three times, or fewer connections: see [entry nodes](entry-nodes.md).

## Not covered

The emulator keeps segments at 2,000 bytes, has no trial, and treats clients as it does peers. On a network card that cuts segments by itself, long ones should save little. We had no such machine.

# Packet loss: the model was wrong before the system was

**Problem.** With `bad_network` at 10% on every node, writes waited over 15 s in the emulator. We had blamed TCP's
back-off, and never held the model against a real kernel.

## Measured

`checks/bench/tcp-loss` echoes frames of 200 bytes for 30 s between two virtual machines: Linux 7.3 with SACK, RACK and tail-loss
probes, segments of 1,460 bytes, a round trip of 2 ms, one run each. `LossFigures`, in the emulator's tests, does the same there.
A cell is the median / 99th percentile of the round trip, in ms.

| Loss each way | Frames/s | Linux, cubic | Linux, BBR | Old model | **Shared segments** | And a shorter first time-out |
|---|---|---|---|---|---|---|
| 10% | 10 | 3 / 643 | 4 / 360 | 2 / 1,118 | 2 / 816 | 2 / 510 |
| 10% | 100 | 13 / 625 | 7 / 2,381 | 564 / 4,802 | 78 / 4,512 | 4 / 1,030 |
| 10% | 1,000 | 430 / 2,111 | 72 / 765 | 74,195 / 150,091 | 1,880 / 8,141 | 294 / 6,926 |
| 20% | 10 | 103 / 6,248 | 102 / 7,296 | 108 / 5,484 | 104 / 2,834 | 6 / 1,470 |
| 20% | 100 | 492 / 36,169 | 176 / 3,399 | 29,750 / 68,672 | 1,000 / 9,034 | 268 / 8,674 |
| 20% | 1,000 | 26,378 / 40,261 | 206 / 2,351 | 387,535 / 774,260 | 48,944 / 102,046 | 14,537 / 33,604 |

Linux's runs were cut off after 50 s, so cubic's last two rows are lower bounds.

The old model drew a loss for each frame, where TCP packs the frames that have waited into one segment. That capped a connection at
a few dozen frames a second, so the waits were a queue that never drained, not a back-off.

## The choice

Frames now share segments, and nothing else has changed. Starting the time-out afresh after a lost fast retransmission, as Linux does, fits
10% better, but is kinder than Linux in every cell at 20%, and a model for testing should err on the harsh side. Adding lost acks on top gave
tails of 100 to 200 s that Linux did not show. The model still has no congestion window, and at 20% its rare stalls on a quiet link are 2 to 4 times too short.

## What it did to the waits

24 nodes, 600 partitions, 4,000 requests/s for 30 s, seeds 1 to 3. `loss` is on every node, so a link between two sees twice the figure.

| `loss` | Longest write wait, old model | Shared segments | Reconfigurations now |
|---|---|---|---|
| 5% | 4.0 to 5.6 s | 2.5 to 3.1 s | 2,400 to 3,600 |
| 10% | 17.5 to 24.4 s | 7.0 to 8.6 s | 34,000 to 36,000 |

This is a truer model, not a better system. At 20% each way a real cubic connection stalled for 39 s, so P4 cannot be promised there.
BBR's longest stall was 10.5 s; Java cannot choose it for a socket, but `net.ipv4.tcp_congestion_control` can. The product itself has not been run under
such loss on real machines. The reconfigurations help nobody, and are still there.

## A client races a silent connection

A client gave up a silent connection after 2 s, and then waited on one new dial, whose lost SYN costs a second. Giving up sooner would break
large calls on a slow link. So after 250 ms of an unanswered ping it dials a second connection and keeps the first. Whichever speaks is used.

Emulator, 6 nodes, 120 partitions, 8 clients, `loss = 0.2` on the clients for 28 s, seeds 1 to 5:

| Requests/s | | Longest write wait, s | p99, s | Writes over 1 s |
|---|---|---|---|---|
| 400 | One connection | 2.1 to 3.1 | 1.2 to 1.4 | 203 to 335 |
| 400 | The new one wins when it is greeted | 1.7 to 2.2 | 1.0 to 1.1 | 76 to 110 |
| 400 | **It wins 20 ms later** | 1.8 to 2.1 | 1.0 to 1.1 | 82 to 111 |
| 4,000 | One connection | 4.6 to 7.6 | 2.9 to 3.4 | 25,016 to 28,485 |
| 4,000 | The new one wins when it is greeted | 3.3 to 5.0 | 2.0 to 2.3 | 11,640 to 14,041 |
| 4,000 | **It wins 20 ms later** | 3.6 to 4.7 | 2.1 to 2.2 | 12,084 to 13,628 |

The first version failed the test of a paused primary: a node that wakes greets the new connection just before it answers the old one, so
every open call was sent twice. Hence the 20 ms. The waits are still far over a second, and none of this was run on a real lossy network.

## The product under real loss

`checks/bench/unplug every-link-20%` loses a fifth of all packets each way, on every link, for 40 s: Linux with cubic, six nodes, 600 requests/s, on a busy machine.

| | Longest write wait, s | Verdicts |
|---|---|---|
| Before | 7.1, 15.4, 8.8 | 22, 27, 19 |
| Linear time-outs | 5.3, 6.3 | 7, 4 |
| Also patience up to 2.8 s, and the rule for accepted connections | 3.4, 4.4, 3.2 | 3, 0, 1 |

We had set out to escape the back-off with new connections, and the kernel had a switch for it. With `TCP_THIN_LINEAR_TIMEOUTS` it repeats a segment six times before it doubles the time-out,
if fewer than four are in flight. Under such loss the congestion window sees to that. The emulator keeps the doubling, which is the harsher model.

At 2,000 requests/s the waits were 39 s before and 29 s with linear time-outs. We take that for overload, since cubic carries little at this loss, but did not measure its capacity.

In the emulator, with 12 nodes and the same loss, seeds 1 to 5:

| A silent connection is replaced after | A dial after | Most patience | Longest write wait, s | Reconfigurations |
|---|---|---|---|---|
| 1.4 s | 0.7 s | 1.4 s | 5.7 to 8.3 | 3,370 to 4,627 |
| 1.4 s | 0.7 s | 4.2 s | 6.2 to 8.4 | 966 to 1,776 |
| 0.7 s | 0.7 s | 4.2 s | 5.8 to 9.5 | 443 to 1,484 |
| 3 s | 0.7 s | 4.2 s | 7.3 to 10.9 | 1,570 to 3,299 |
| 1.4 s | 0.4 s | 4.2 s | 6.6 to 8.6 | 886 to 1,252 |
| **1.4 s** | **0.7 s** | **2.8 s** | 5.6 to 6.6 | 709 to 1,311 |

So quicker redialling does not shorten the longest wait, and patience saves three quarters of the churn. The last row also has the rule below. It undoes the cap of [suspicion-time.md](suspicion-time.md), and brings back its price:
while most links have gaps of a second, a pause or a cut takes 2.8 s to notice. A dead machine no longer does, since early verdicts need no patience. More than 2.8 s would put a primary's last resort, at four times that, beyond P4.

**Connections that came late.** After a cut healed, the dials that a peer had given up arrived one after another, and each displaced the live link and then closed. A counter in the greeting would have ordered them, but not shown
that the peer still wanted one. An accepted connection now counts only once a heartbeat comes on it, and only if that is later than the last on the live one. This also keeps a node that dials the wrong address from disturbing whoever answers.

## Retries, and leaders that step down

On `dd7171c`, 518 of a million seeds failed that lose packets for good, nearly all a fifth on some link. Four in five of them write bodies of up to 3,000 bytes.

Each row is 384 emulated runs: three or five nodes, 20% loss and 80 ms for a round trip on every link, and a primary that fails, in half of them with the leading manager.
A cell is the mean of the longest write wait in seconds, and the runs that failed a check.

| | 40 requests/s, up to 100 bytes | 100 requests/s, up to 3,000 bytes |
|---|---|---|
| Before | 7.2, 11 | 14.5, 168 |
| A leader that nobody could replace waits 4.8 s for a majority, not 0.6 | 6.7, 8 | 13.9, 155 |
| Also a client with many open calls races its connection later | 6.5, 1 | 13.3, 148 |
| Also a repeat is logged without its command | 6.6, 4 | 10.4, 76 |
| Also dead peers do not count in a node's patience | 6.3, 4 | 9.3, 47 |

The largest gain was a loop of feedback. Each new connection made the client send its open writes again, and each went to the backups whole, on links that were already behind.
A retry of a write that is still pending now also waits for that write's answer, and is not logged at all. With that alone 108 runs failed, and with the missing command too, 61.
Those two figures are from a later build, which gives up a punctual peer sooner. The table's last row also let a node with a single link grow patient, and what we kept does not.
That saves a third of the reconfigurations, but on 200,000 drawn seeds 74 failed with it and 77 without.

**Exploration gained far less than these runs did.** Of 500,000 new seeds, 204 with lasting loss still fail, which is 408 in a million against 518. An earlier 150,000 had given 46.

| Tried and dropped | Heavy load | |
|---|---|---|
| The leadership moves only after 2 s while the managers' links are noisy | 77, against 76 | No gain. |
| The client never sends a call again on the same connection | 73, against 77 | Too little to give up the safety net. |
| Patience of six gaps, not three | 61, against 47 | |
| A silent link is kept for 2.1 s | 131, against 47 | |
| It is replaced after 0.9 s, or 0.7 s | 75 and 88, against 108 | A gain, but a peer that pauses for a second would then have every partition opened again. |

### What is left is mostly overload

The model stalls a connection for each frame that meets a loss. A frame of two segments does so with a chance of 0.36, for a round trip, and one time in five for 560 ms more, doubling from there.
That is 0.36 × (80 + 0.2 × 560 / 0.6) = 96 ms a frame, so a link carries about ten such frames, or 20 KB, a second. Real cubic was no better: above, it fell behind at 20 KB/s with a round trip of 2 ms.
At 250 requests/s the draw appends 110 bodies of 1.5 KB a second, which is 170 KB/s to each backup of a busy partition, and its lists answer with up to 30 KB each.
With twice what a link carries offered for 16 s, the last request waits 16 s.

So one connection for each pair of processes cannot meet P4 there. That is no proof against every protocol: some ten connections for each pair, or another congestion control, might.

One change should pass many of these seeds, and we did not make it. The model recovers all the losses in one frame together, so holding messages back and sending 64 KB at a time would carry ten times as much.
A real TCP knows nothing of frames, and would gain nothing.

# What slow hardware cannot do in 15 s

This page has the arithmetic behind the known issues on slow disks and bad links. All figures are emulated.

## Syncs of a second

The longest write wait in `SlowHardwareTest`, before and after [these fixes](bugs/syncs-in-a-row-before-going-on-alone.md). It includes up to 2 s that a write had waited when the failure came. A step that finds a sync under way takes two.

| Case | Before, seed 1 | Now, seeds 1 to 8 | What is left, in seconds |
|---|---|---|---|
| All nodes lose power | 18.1 s | 15.0 to 15.5 s | The earlier wait 2, the log 3, the store 1, registering 2, the appointment 1, the fence 2, the opening 2, the write 2 |
| The last machine restarts | 27.5 s | 15.3 to 17.9 s | The earlier wait 2, the 8 without a commit, the managers 1, storing that 1 to 2, the write and its seal 2 to 3 |
| A disk hangs, and a machine dies | 22.4 s | Up to 16.3 s | The same |

Counted from the failure, 21 of those 24 runs kept the 15 s. In the other three, a client's backlog took further rounds.

Each step rests on the one before. A node may follow nobody until its boot is registered, a fence is worth nothing until it is synced, and a write may not run on entries that could still be cut. We have not proved that no protocol needs fewer. A damaged log adds a repair, and a `recover` with further crashes repeats these steps.

### With log keepers, and fewer syncs in a row

Since the last machine no longer goes on alone, the second and third case also wait for a log keeper. It opens a new directory and registers, which took 8 syncs in the run that we traced, and joins in 4 more. These are seeds 1 to 4, before and after [some syncs stopped queueing](bugs/syncs-queued-on-slow-disks.md).

| Case | e98604f06 | With all five changes | With the three that stayed |
|---|---|---|---|
| All nodes lose power | 15.0 to 15.3 s | 14.1 to 15.3 s | 14.4 to 16.3 s |
| The last machine restarts | 22.4 to 24.0 s | 20.2 to 22.8 s | 22.4 to 24.0 s |
| A disk hangs, and a machine dies | 21.1 to 22.4 s | 20.4 to 22.0 s | 21.1 to 22.4 s |
| One of five nodes is killed, with two replicas and `min_copies = 2` | 15.7 to 17.6 s | 12.2 to 16.0 s | 13.8 to 16.0 s |
| No failure, one replica, constant flushes | 5.6 to 6.1 s | 3.3 to 3.9 s | 3.3 to 4.0 s |

In seed 305000014449, the balancer twice moved a primary to and from a slow disk just after an outage, and each handover cut off the backlog before its commit. Such a node [no longer gets one](bugs/backlog-beside-a-slow-disk-ends-late.md) for even counts, but that seed has not been run since.

## Lost packets

TCP carries about 1.22 segments a round trip, divided by the square root of the loss (Mathis). With 80 ms and 4% that is 110 KB/s, and with 20% it is 49 KB/s, less its time-outs. The emulator carried 230 to 550 KB/s at 4%, and [15 KB/s](serial-syncs.md) at 20%.

| Work | Bytes | Time on such a link |
|---|---|---|
| 250 requests/s with bodies of up to 3,000 bytes | 170 KB/s | Never ends at 20% |
| The backlog of that load after an outage of 20 s | 3.4 MB | 31 s at 4% |
| One write of 2 MB | 2 MB | 18 s at 4%, 41 s at 20% |
| A second copy under `min_copies = 2` | 30 MB | 270 s at 4% |

A pair of nodes has one connection for its writes. Many would carry more, but only by defeating the congestion control, which takes loss for a full link.

The case `OpenScenariosTest.aBusyClusterOnLossyLinksServesInTimeAfterLosingDisks` is the second row. On 8430bd27, 4 of 200 other seeds failed it, so any change of timing fails its 40 about every second time. In the three whose flow we counted, the link was busy throughout, and moved 3.3 MB or more of commands at 200 to 300 KB/s. With the fixes for slow disks, and with a node slower to call itself deaf on a congested link, 8 of those 200 failed. The latter was taken out again. [Three fixes](bugs/copies-delay-a-backlog-on-lossy-links.md) later, 5 of 400 fail, and the test is marked.

### What fails in exploration

On e98604f06 we drew 9,585 new seeds, and ran the one in twenty that has a slow disk or loses over 5% of its packets for good. Nine failed: one on slow disks, and eight in which some link loses a fifth. We counted each link's bytes by message in seven of those.

| Seeds | What filled the time |
|---|---|
| 3 | A partition is down to one copy, and waits 8 s or more for a stand-in. Its backlog then crosses links that also carry copies. |
| 3 | The load, or a learner's catch-up, is more than a link carries. Links that stall for 1.4 s are dialled again, and members are dropped and taken back. |
| 1 | A light load, but the managers change their leader twice in a failover, and each step meets TCP's time-outs. |

In several, clients sent their backlog three or four times, by turns to the primary and through a relay. So we tried no relay in the first 4 s, together with a wider window for urgent copies, on ten failing scenarios with two to four timings each. Of 32 runs 18 failed, against 21 of 33, and the longest wait averaged 13.0 s against 13.9. That is within the noise, and a real cut would cost 4 s, so relays are unchanged.

## A stall of a second

For its first half second, a disk that stalls for one second does just what a disk does that never answers again. A node must act alike in both. Giving up its roles then is what the [architecture](../docs/architecture.md#detecting-failures) promises, and `disk_stall` moves that limit.

## A time-out shorter than a sync

A read runs on top of the writes before it, so its answer waits for their commit. The partition serves all the while, and a client that waits for two syncs gets every answer. So P4 holds. Answering from the committed rows would need a second instance of the service, since the first may have cached what is not committed.

# A node tells each client its share

## The problem

With 1,000 clients of 64 calls each, a third of all attempts were refused, the slowest refusals took over 500 ms, and a write waited up to 7 s where the mean was 0.3.
Nothing in that load needs refusing. But [refusing](overload.md) was a node's only way to say "fewer", and the client guessed a window from it: down to 4, and then up by one for 16 answers.

## Options

| Option | |
|---|---|
| The client alone, from the time that answers take | It cannot tell a queue from a disk or link that has become slow, and would shrink just when it needs more calls in flight. Not built. |
| Leave sockets unread while the worker is behind | Pings wait there too, so a busy node would look dead. Not built. |
| Shrink a share step by step while the queue is long | A queue takes several steps to drain, so the share would overshoot to the least. Not built. |
| **The node computes the share** | The calls being served, and 100 ms of its answers, divided among the connections that have many open. A slow sync makes the first part larger. |

This replaced the crowd's share of a socket in bytes, reading a socket out to refuse it, the refusal for a worker's queue in `Primary`, and the window's crowded mode.
The client still shrinks its window when answers endanger its time-out, since no node sees a narrow link. A partition still refuses for its own backlog, or one hot key would shrink everyone's share. `Pace` is about failures, and stayed.

## Shares alone gained nothing

`checks/bench/variations 1 '64 in flight each'` on 14 cores of a quiet machine, three runs in turn:

| | Thousands of writes/s | Refusals, thousands | Their p99, ms | Longest wait, s |
|---|---|---|---|---|
| 4988d21c | 218, 206, 215 | 681, 843, 591 | 522, 651, 1,278 | 7.3, 5.7, 6.7 |
| With shares (10c5def2) | 176, 173, 186 | 1,205, 207, 594 | 358, 1,548, 1,491 | 5.3, 8.1, 5.9 |

We had guessed that the tail was the queue for reading, which called 16 clients in a turn however little each had. It now calls as many as fill the turn, but that was not the cause.

Counting the refusals by reason, which we should have done first, showed that most were for a **saturated member**. Backups acknowledge before they apply, so at the peak some worker's queue fills every so often.
Every primary then refused every write. Each partition's calls paused for up to 128 ms and came again, to a node that was already short of time.

| Change, on nodes of one core on a busy machine, single runs | Refusals before | After |
|---|---|---|
| A node's own waiting calls no longer count toward a full queue (4 clients, 12,000 calls), each second | 21,000 | 1,900 |
| Writes wait at the primary for up to 0.5 s (200 clients; 24,000 calls before, 32,000 after), in all | 273,345 | 177 |

The other way was for a saturated backup to delay its acknowledgements. That looks like a slow disk, and could cost it its roles.
Giving a saturated node's own calls four times the room gave 125,000 writes/s against 140,000, within the noise, and was dropped.

## A closed loop on a cold cluster

With a time-out of 1 s, a cold caller's first calls grow for over 250 ms, which passed for an overload. Any partition with four calls waiting then refused the next, the loop repeated it at once, and that kept the overload going.
Now growth must last 600 ms, and a call is refused only if those ahead of it need over 150 ms. With 1 s of growth and backlogs of up to 500 ms, the p99 at twice the peak rose from 340 to 540 ms, so we went back on that.

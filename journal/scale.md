# Following the bottleneck to 40,000 nodes

All figures are emulated; `docs/scale.md` has the current ones.

## While computing was free

At first a frame cost 15 µs and nothing else cost anything. We expected the rack loss at 4,000 nodes to
need work. It passed at the first attempt, with a longest wait of 768 ms, and the loss of the manager leader
added only 13 ms: the election is over before the rack's peers have finished their 700 ms of suspicion.
What broke were the cases in which everybody acts at once.

**40,000 nodes never got a cluster.** In 120 s no partition served. A trace of the managers showed 190,000
pings in each term and a new leader every 2 s. Each node asked all five managers at once whenever it had no
leader: 40,000 times 30 µs is 1.2 s of work on every manager, longer than Raft's time-out, so the herd
deposed the leader that it was looking for. With arrivals metered and retries spread by the fleet's size
(`manager-at-scale.md`), the cluster is up in 25 s, and a rack loss costs 677 ms. Only the model's cost for
each frame could show this.

**A restart of the whole fleet flooded the clients.** At 200 nodes it looked harmless: 3.0 s of waiting, with
69,000 questions about routes a second. At 4,000 nodes, with the same load on each node, the emulator went from
2 million events for each emulated second to 55 million, and we stopped the run. Each waiting partition asked
at a fixed pace, and a client had thousands waiting (`bugs/client-retry-storm.md`). With the pace stretched by
their number it peaks near 25 million, ends 4.2 s after the power returns, and the longest wait is 5.4 s. That
is still a dozen times the steady traffic, at a twentieth of peak load. A restart at peak was not run.

**The curve's own clients were a limit.** At 40,000 nodes the median write took 6.8 ms instead of 2.3. The
scenario keeps 4 clients, so each sends 20,000 requests/s to 40,000 nodes through at most 4,096 connections,
and dials for most of them. With 40 clients the median is 2.8 ms.

**The rebuild's last copies are not understood.** At a twentieth of peak, 48 of 11,250 copies were still
missing after 89 s. A later version, at a tenth of that load, finished in 55 s, as did 400 nodes in 58 s. The
first run was not repeated, so we do not know whether the load or the version made the difference.

## With measured prices

[calibration.md](calibration.md) has the prices. They moved the bottleneck from the time-outs to the leading manager's one loop.

| Longest write wait | Computing free | Priced, before any fix | After the first fixes |
|---|---|---|---|
| A rack and the leader, at peak | 0.77 s | 1.62 s (at a twentieth) | 1.15 s |
| A rack at 40,000 nodes | 0.68 s | not run | 0.92 s |
| A tenth fails for 5 s | 7.0 s (at a twentieth) | not run | 7.9 s (at a quarter) |
| Everything restarts, at a twentieth | 5.4 s | never ended | 16.3 s |

The last column also has a manager that rehearses, and so lower prices for its work.

**The restart's 5.4 s was never true.** It took 644,000 free decisions. Priced, it showed five faults in a row
([bugs/restart-buries-the-manager.md](bugs/restart-buries-the-manager.md)), all of which had been in the real code. A sixth needed 400 clients:
each waiting partition began its retries at 4 ms, and at a quarter of peak that kept every client at a full core. The first pause now grows with the
square of the client's pace factor, and news of a route ends it. We confirmed the result only at a twentieth, where clients stay near 0.35 of a core.

**What is left of the 16.3 s:** 1 s without power, 1.2 s to replay the managers' log and elect, about 3 s of registrations, and 11 s in which the leader appoints
27,000 primaries a second. With 4 clients it does 31,000, so the clients' lookups and pages cost the leader a part of its loop. Deciding once for a copyset,
and not 25 times for its partitions, was not tried.

Two later changes took it to 15.3 s, which still missed the limit. A leader with a backlog now hangs up on clients, which take their routes from a follower (15.7 s, though on a later commit than the 16.3 s),
and it makes 10 follow-up reviews a batch in place of 200 (15.3 s). With 4 clients and 2,000 requests/s the wait had been 14.7 s.

**A tenth of the fleet shows the same limit.** The last of its 81,000 partitions waits about 4 s for a decision, and the write p99 went from 0.4 to 4.1 s.

**The rebuild's last copies were no tail**, at least with 400 nodes: configurations advanced at one steady rate to the end, and the run was merely shorter than
the 100 s that the receivers need. The scenario now lasts 110 s.

**`settled_s` stays high after a rack's loss**, at 6.6 s with a longest wait of 1.15 s. The managers are idle again after about 2 s. We take the rest to be clients that
meet a dead node for the first time and wait 200 ms before they ask: each sends it only about one request a second. That was not traced.

## After early verdicts, and at peak

| Longest write wait | Before | After |
|---|---|---|
| A rack and the leader, at peak | 1.14 s | 0.49 s |
| The rack alone, at peak | 0.99 s | 0.48 s |
| Everything restarts, at a twentieth | 15.3 s | 7.6 s |
| Everything restarts, at peak | not run | 10.8 s |
| A tenth fails for 5 s | 7.9 s (at a quarter) | 7.0 s (at peak) |

Three things changed, and these runs do not separate them: early verdicts, the leader's work ([manager-at-scale.md](manager-at-scale.md)), and
two of its prices ([calibration.md](calibration.md)). The small form of the restart has fixed prices, and passes only with the new code. On seeds 1 to 3 it waits 7.5, 6.5 and 6.6 s
on 38edcfa, but 10.3, 6.5 and 6.6 s on 4694f0f. We did not trace the first seed's rise. At 4,000 nodes and a twentieth of peak the two commits differ by 44 ms.

**The storms' memory was not the checkers'.** We had believed that keeping every request for its check ruled out runs at peak. But live memory grows by 2.35 GB for each emulated second,
and by the sizes of their records the history and the checkers explain about a tenth of that. The rest is what three replicas of 1.5 million writes store, in logs and inboxes. What gets in the way
is the collector's default of giving a third of the heap to young objects. With 9 of 58 GB for them, 16 s fit and no check had to change. The 100 s of a rebuild would need about 240 GB.
Moving the emulated disks to real files would only halve that, so the rebuild is run in three parts instead.

**At peak, the clients set the end of a restart.** Up to 35,000 calls pile up at each in 7 s, and it sends them on one loop beside 5,000 new ones a second.

**The cold clients' dials need no cure.** They raise a node's load by a sixth for a second or two, and the longest write takes 5.5 ms. Dialling ahead would only move them.
The model has no TLS, which makes a real dial far dearer.

## Figures at the first prices

These are of the first release or shortly before, except `fleet-rack-loss` and `all-restart`, which are of dd7171c. The runs at peak and at 40,000 nodes
have not been repeated since: a later try at 40,000 ran out of a 29 GB heap, and another was too slow on a crowded machine.

### A rack is lost

| Name | What happens | Load | Longest write wait | Write p99 | Of untouched partitions | Reconfigurations |
|---|---|---|---|---|---|---|
| `fleet-rack-loss` | A rack of 50 and the manager leader go silent | peak | **0.45 s** | 4.0 ms | 3.9 ms | 22,802 |

- The wait is 250 ms until the rack's peers complain, and about 200 ms in which the leader decides on 11,250 partitions and tells their nodes.
  A lost leader is replaced after 200 ms, before it is needed. The new one's longest turn is 22 ms, against an election time-out of 350 ms.
- A client also waits about 200 ms when it first calls a dead node, however long ago that failed. This sets the p99.9, 218 ms.
- At peak a node sends and receives 4,180 frames/s and uses 0.31 of a core, and a client 0.4.

### Storms

| Name | What happens | Load | Longest write wait | Write p99 | Of untouched partitions | Reconfigurations | Commit |
|---|---|---|---|---|---|---|---|
| `cold-clients` | All clients start at once | peak | 5.5 ms | 4.3 ms | 4.2 ms | 0 | 4694f0f |
| `tenth-fails-peak` | 400 nodes in all racks lose power for 5 s | peak | 7.0 s | 1.6 s | 7.5 ms | 332,852 | 4694f0f |
| `all-restart-peak` | Every node and manager loses power for 1 s | peak | 10.8 s | 8.0 s | | 490,260 | 38edcfa |
| `all-restart` | The same | 1/20 | 7.8 s | 6.6 s | | 600,000 | dd7171c |
| `rebuild` | A rack loses its disks, and 675 GB are copied | 1/20 | 0.41 s | 3.8 ms | 3.5 ms | 52,342 | d6c7ca0 |
| `rebuild-peak` | The first 14 s of that | peak | 0.46 s | 4.0 ms | 3.8 ms | 25,918 | d6c7ca0 |
| `rebuild-400` | All of it, on a tenth of the fleet and of the rack | peak for each node | 0.36 s | 4.0 ms | 3.7 ms | 10,694 | d6c7ca0 |

- **Cold clients** have their routes after 0.3 s, and the load begins then. Each dials a node at its first call to it, which makes 1.6 million
  connections in a few seconds. A client starts at 0.75 of a core and settles at 0.4, and a node goes from 0.34 to 0.29.
- **When a tenth fails,** the longest wait belongs to the partitions that lose all three replicas: 5 s without power and a restarted node's 2 s of grace.
  The other 81,000 or so wait for the one leader, for up to about 2.5 s. All are whole 5.0 s after the power returns. Configurations are still changing when the load ends, 3 s later.
- **After a restart** the managers need 1 s to replay and elect, and the leader then appoints about 60,000 primaries a second. The last has its
  office 6 s after the power returns. At peak the clients then use a full core each for 3 s more, to send what has piled up. The leader goes on
  for 10 s after the last appointment, recording the members as verified. No write waits for that, and the run at peak ends before it does.
- **A rebuild** takes 97 s for 11,250 replicas, and 98 s on 400 nodes at peak. It has not been run to its end on 4,000 nodes at peak: the emulated logs and
  inboxes grow by 2 GB a second, so 64 GB last for about 16 s.

### From 40 to 40,000 nodes

A rack goes silent at light load: 75 partitions and 2 requests/s for each node. A rack has 50 nodes, or 5
in the smallest fleet. Rates are averages over 5 s that include the failure. `checks/bench/scale 40 400 4000 40000`.

![Waits, messages, memory and start-up time against the number of nodes](../docs/images/scale.svg)

A node's cost is nearly flat, and so is the longest wait once a rack has 50 nodes: 0.41 s at 40,000. The smallest fleet takes so few writes that none
meets its failover in full. The managers' memory follows the number of partitions, and their work the size of the failure. Creating 40,000 nodes takes 35 s:
the managers admit 2,000 a second, and then lay out 3 million partitions.

[journal/placement.md](placement.md) compares numbers of copysets, and random placement.

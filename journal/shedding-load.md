# Moving work off a node that cannot keep up

This is the first design. [Busy is not broken](busy-is-not-broken.md) replaced its levels and thresholds.

## The problem

On 124 uneven machines at 1.5 million writes/s, writes waited 17 s with no fault and 43 s after one ([real-fleet.md](real-fleet.md)). The median machine had a third to spare.
One that fell behind refused writes for all its 7,000 partitions, as a backup too, and only slow syncs or silence moved anything off it. Balancing by count then gave a returning node
its primaries back however cold it was, and a failover chose whoever led least, which was the same node.

## What was built

The environment says for how long the loop and each worker have had work, in wall time, so a wait for a core or for the host counts. A node turns that into a level, and reports a worse one at once.

| Level | The node finds | The managers |
|---|---|---|
| Busy | Its busiest thread has had work for 85% of the last 1.5 s. | Give it no primary for balance, and after a failure only if they must. It reports four times a second. |
| Behind | For 0.15 s: the loop has not rested; or a thread is 92% busy and 4 MB wait to be applied, or most peers' answers are read 200 ms late. | Do not count on it to help a peer. |
| Saturated | The same for 0.4 s. | Hand a quarter of its primaries to their least busy backups for each report, if most of its peers do better. |
| Holds up | For 0.4 s it is 92% busy and refuses writes, or reads those answers late. | Set it aside as they do a slow disk, if most of the fleet keeps up, and at most one node in 20. Its partitions get new primaries without a handover. |

Roles come back through the usual balancing, which stops when the node is busy again. So a slow machine ends with as many as it can carry.

## What was tried

Emulated: six nodes at half load, 240 partitions, 2,000 requests/s, and one machine made slower (`SaturationTest`). Longest wait in ms, and what became of the slow node.

| | 2.5 times as slow | 3 times | 6 times |
|---|---|---|---|
| Nothing moves for load | 100 to 180 for good | 1,020, when its late syncs set it aside after 4 s; 1,838 as it returned | |
| The managers time two reports of 92% | | 1,544 | 2,762 |
| The node times its levels, and reports each at once | 586, then 20 to 27 | 1,987 | 2,264 |
| As kept | 628, then 17 to 35 with 4 to 6 of its 40 primaries | | 1,468 |

A handover passes about five times through the old primary's queues, where a write passes twice. So relieving a lagging node first makes its own partitions wait longer, and a node that is far behind
is better replaced as if it had failed: that costs the grace, however slow it is. In the last row that took the 6-times case from 2,632 to 1,468 ms. The rest of that figure is the emulator's,
whose turns have no limit on what they read and so last for hundreds of ms.

**Busy alone was wrong, and the emulator did not show it.** The first version judged by the busy share only: 92% for two reports. It passed all three emulated stories. On 16 real machines at
12,100 writes/s each, it shed from every one of them within 70 s, most twice. The busiest thread there has work for 68 to 75% of the time, and for all of it during each 1.5 s of concurrent collection, with no call waiting
more than 30 ms. Asking for a queue as well, of 1 MB of unapplied entries, still gave eleven reliefs in 40 s: that queue's median is 0.15 MB, its 99th percentile 0.5 to 1.1 MB and its peak 3 MB. Hence 4 MB.

**Who counts as able to help was wrong twice, and only the full fleet showed it.**

| A peer counts if it | On 124 machines |
|---|---|
| is under 85% busy | The median loop was 82% busy. One node refused every write for 45 s and was left alone. |
| has had no restless 50 ms in the last second | Nodes stayed 99% busy for minutes, and none was set aside. We think that most peers have such a moment every second, above all those that wait for a slow node. We did not count them. |
| has had no queue for 150 ms, or is clearly less busy | No wait over 1.34 s in 300 s. But there were 501 reliefs, of nearly every node: each is saturated while it collects garbage, and they passed primaries round. |
| is such a peer, and is filled only to 70% unless the giver is flat out | No wait over 0.99 s in 120 s. Reliefs were no rarer, 154 in 80 s, so the passing round is not solved. |

Telling a queue from a merely restless loop by the lateness of its timer was tried in the emulator. It put off the first relief of the 2.5-times case beyond a second, and was dropped.
More frequent reports also showed an old fault: two that arrived together gave a node 96 million requests/s.

**A burst on three nodes** that saturated each in turn caused 148 to 661 reconfigurations, and waits of 6 to 10 s where there had been 3.4. At any one moment some peer looked better.
So nothing now moves while three quarters of the nodes have been saturated within the last 3 s. That rule has not been measured on real machines, small or large.

**Reasoned about, and not built.**

| Design | Why not |
|---|---|
| The node hands over by itself, choosing from its peers' heartbeats | It saves a round trip, but a primary stops before the managers have agreed. With the managers away it would stop for good. |
| Dropping only some of a slow node's backups | Each partition would need to remember why it lacks a member. Set aside whole, the node uses the rules of a slow disk. |

## The client's pauses

A client stretched its pauses by one for every 150 partitions in trouble, and the first pause after "not the primary" by the square of that ([bugs/client-retry-storm.md](bugs/client-retry-storm.md)). That was sized for 400 small clients.
One of 24 large ones has 14,000 partitions in trouble when a rack fails, so by that rule a single refusal cost it 1.25 to 3.75 s. The allowance is now an eighth of a second's calls, if that is more than 150.

## Limits

- A node that stays too slow is tried again after 10 s, 20 s and so on up to 270 s, and its partitions have two copies meanwhile. They are not copied elsewhere: `drain` does that.
- Near a fleet's limit, primaries keep moving: about two reliefs a second among 124 nodes.
- A relief assumes that partitions cost about the same. One that takes a quarter of its node's requests stays, and one that was just moved is not moved again soon.

# Balancing by load

## The problem

Even counts do not give even load when a few keys take most requests. The first balancer had a rule for that, and
one unit test, which fed the placement its figures directly. Run end to end, in `LoadBalanceTest` (nine emulated
nodes, reads arriving in bursts five times a second), it failed four stories of six:

| Story | What happened in 90 s |
|---|---|
| One node leads two partitions of 600 requests/s | Nothing moved. |
| One node leads 16 partitions of 80 | Nothing moved. |
| Two of 520, and a backup of theirs already takes 900 | Nothing moved. |
| Five of 520 share one copyset | They stayed on three nodes. |

Reading the code gave three causes. One report below the threshold restarted the minute's wait, and a report covers
less than a second. The plan saw only the eight partitions that a hot node lists, so that node looked cooler than it
was and all others looked idle. And no replica ever moved for load.

## What it does now

- A node's load is its own total, smoothed over 10 s. Partitions' loads only say how much a move would shift. A
  handover shifts that at once, so the next plan need not wait for reports.
- A node is hot after 60 s above 1.25 times the mean, once it has passed 1.5 times and 1,000 requests/s. Relief goes on
  down to 1.25 times. With a single threshold, a node at 1,040 requests/s kept dipping below it, and waited 80 to 100 s.
- A receiver must end a tenth below where the giver began. So one hot partition stays where it is.
- If every member is too busy, one *backup* of the partition is moved to an idle node, and the next round hands over to
  that. Moving the primary's own replica would have forced a handover to a busy member first.
- Balancing by count avoids heavy partitions. It needs no memory of why they moved, so a new leader undoes nothing.

On real processes, `checks/bench/operations skew --small` puts 12 users of 450 requests/s on nine nodes (disk store, one
busy machine). The busiest node went from 1,801 requests/s to 921; two users on a node is the best possible. That took
five handovers and no copy, and the longest write wait was 33 ms. A second run ended alike, at 962, but the machine had three times as much work as
cores, and a write waited 419 ms.

## What it cost

Weighing every node's report on every round took the leader 25 to 35 ms at 4,000 nodes. It now takes each report once.

## Limits

Load is requests taken as primary. What a backup spends on applying writes is not reported, nor is a write's size.

# Weighing complaints

A complaint says only that one node gets nowhere with another. The suspect may be dead, the
complainer may be the sick one, or the link may be cut. Writes wait until the managers choose, and a
wrong choice costs redundancy. Figures are from the emulator: 12 nodes in 6 racks, 300 partitions,
1,500 requests/s, a fault of 12 s, seed 1 unless seeds are named.

## Ask the suspect instead of waiting for votes

A batching window would add its length to every failover. The leader probes the suspect on the first
complaint instead, and what it waits for follows from the answer.

| The suspect | Evidence | Wait | Verdict |
|---|---|---|---|
| is silent | refused connections, or two complaints | 15 ms | down |
| is silent | one complaint | 120 ms | down |
| answers | most of its peers complain | 120 ms | down |
| answers | fewer | 200 ms | a cut between each pair |

| Fault | Longest write wait, ms |
|---|---|
| A node loses power | 637 |
| A rack and the manager leader lose power | 680 |
| A node is cut from all nodes, but hears the managers | 751 |
| A primary is cut from one backup, both ways or either way | 906 to 927 |
| Two racks are cut from each other | 943 |
| A node hears nothing, but is heard | 1,459 |
| A node, or every node, is cut from the managers | 4, with no reconfiguration |

## Which end of a cut goes

Each partition drops the backup's end, unless the primary is what several cuts have in common. I
expected that to beat one fixed loser for each pair by a whole grace period, since a drop waits for no
lease. It does not: between two racks (seeds 1 to 3) the longest wait was 942, 905 and 893 ms against
945, 906 and 893 ms. The likely reason is that the successor chosen is the other end of the cut, whose
grace has already run out. It stays because it changes less: 203, 219 and 191 reconfigurations against
295, 239 and 252.

The dropped node returns as a learner, which holds up no write until it has caught up, and over a cut
link it never does. So a lasting cut stalls writes once. Penalties only slow the retries. They first
tripled each time; after a 12 s cut the node was then still out when the run ended 7 s later. Doubling
brought it back 4 s after the cut healed.

## Complaints go to every manager

Followers keep them, so a new leader can decide as soon as it is elected. With 1,200 nodes, 5 managers
and a rack lost together with the leader, that gained nothing: 696 ms, against 695 ms when complaints
went only to a known leader. The election ends before the first complaint is due, and the new leader has
greeted most nodes by then. It greets 2,000 a second, though, so a larger fleet cannot count on that,
and the cost is four small messages for each complainer. With 4,000 nodes the wait was 703 ms.

## Patience with a lossy network: built, measured, removed

With 5% loss and 20 ms of delay on every node, dropping anyone helps nobody. I had the leader remember
complaints that were withdrawn, and wait longer where both ends had had such trouble with others.

| Nodes' own patience | Managers' extra patience | Seeds | Mean longest wait, s | Reconfigurations | Full copies |
|---|---|---|---|---|---|
| fixed | none | 1 to 3 | 5.4 | 3,745 | 166 |
| fixed | 1.8 s | 1 to 3 | 6.7 | 922 | 32 |
| longer when most links are noisy | none | 1 to 5 | 7.1 | 850 | 15 |
| longer when most links are noisy | 0.9 s | 1 to 5 | 7.6 | 565 | 12 |

Patience buys calm with waiting, which I had not expected: dropping a backup whose connection is deep
in retransmission does free some writes. Once nodes were patient themselves, a second mechanism added
too little to keep.

## The managers' own silence

It proves nothing while a peer that is in touch makes no complaint. A node for which nobody vouches
becomes *unheard*, which is weaker than down: a partition drops it only once another member has been in
touch for 3 s. Otherwise managers that had been cut off from everyone would let the first node that
they heard again oust the rest.

# Zones

**Problem.** Racks were the only failure domain, so a third of the racks failing together took every replica of some partitions. A lone node in a third rack was also given a copy of everything, with no word.

**Placement.** One number, `Crowding`, counts the others in a node's zone and then those in its rack. Every choice and move already minimised the racks' count, so they now minimise this. A cluster of one zone draws
exactly the layout that it did, which matters since the managers' log stores the first layout only as a checksum. A rack is a pair of zone and number: in a cloud, people give every node rack 0.

Balance aims at the fleet's mean, which the nodes of a zone twice as large cannot reach. The emptiest ended with 86 replicas where 116 was even, until they were allowed to give to each other below the mean.

**A lost zone** needed no new failover. It needed patience, since after 60 s a third of all replicas would be copied, and later copied back.

| Option | Why not |
|---|---|
| Never copy out of a zone | A zone that is gone for good would leave two copies until an operator noticed. |
| Limit the share of replicas that may be under repair | The storm is then only slower, and a single node's repair waits behind it. |
| **Wait 60 times as long while most of a zone's machines are down** | Chosen. When the outage ends, its last machines get the usual delay from then. Otherwise they would all be overdue as soon as half were back. |

**A cut between two zones** was the work. Emulated, with 24 nodes, 960 partitions and a cut of 20 s that the leading manager is no part of:

| | Verdicts on healthy nodes | Cuts recorded | Reconfigurations | Full copies | Longest wait, ms |
|---|---|---|---|---|---|
| Pair by pair, as before | 20 | 193 | 11,277 | 1 | 473 |
| The cut is one fact about the two zones, and complaints from one far zone outvote nobody | 11 | 32 | 7,510 | 0 | 473 |
| And a rack is not blamed for trouble with one far zone | 0 | 10 | 2,583 | 0 | 456 |

We had expected the verdicts to come from outvoting, as half of each node's peers complain. Those that were left came from the rule for racks, which compares two racks' troubles before the second's are all noted.
The cut ends when a greeting gets across, which costs one message a second. Retrying as for two nodes would change two thirds of the partitions at every try.

Moving every primary to the third zone would drop no member, but would triple that zone's reads and calls just when something is wrong. Giving up one of the two zones would leave fewer copies than dropping only the far members.
A leader that is on one side of the cut does give up the other at first, since it cannot tell the cut from an outage.

**Real processes**, six nodes on a busy machine at 1,000 calls/s: a zone's loss with the leading manager and its return cost 401 ms, and a cut 507 ms, with no copy.

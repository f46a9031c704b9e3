# A cut that spreads leaves the last member in the dying rack

**Seen** among 4,000 real nodes: writes waited 3.3 s when a rack was cut off, and 7.4 s when it then lost power, where the emulator said 0.8 s. We blamed cold nodes and a
busy manager. The clue that we had written down and passed over was that the cut took about 2 s to reach all machines.

**Reproduced** by giving the emulator such a cut: 200 nodes in 20 racks, with one rack losing each other rack, manager and client at its own random moment within 2 s, until 9 s
had passed. Over eight seeds the longest wait was 1.2 to 9.5 s, and over 2.6 s in five.

**Cause.** While the managers still hear the rack, each complaint is between two live nodes, and so counts as a cut between two. The loser of such a cut is the backup, since dropping
it needs no lease wait. A primary in the rack therefore outlived one healthy backup and then the other. Sometimes the partition then had no way to go on without it, and waited
until the rack returned. Each rule was right for the one partition that it looked at.

**Fix.** The kind of fault is a verdict that ignores what the complaints have in common.

| Step | Longest wait over the eight seeds |
|---|---|
| Before | 9.5 s |
| Of two nodes that are cut, blame the one whose rack has trouble with twice as many racks (`RackCuts`) | 2.9 s |
| Keep it down for 3 s, and resend a call whose relay has become the primary | 1.8 s |

The second row showed two more faults. A blamed node was back 200 ms later, because its peers stop complaining once it has no roles, and it was recalled into the same failure. And a client
that had been relaying through a backup did not resend when that backup was promoted, so the call sat out the relay's 1.5 s.

What remained was a client that loses a primary early, while its backups lose it late: the two time-outs add up. So when two thirds of a rack has gone silent, the managers now give up the rest,
unless that would leave a partition with one live member (`RackLosses`). With 500 nodes, racks of 25 and the leader paused in most runs, that took the median of eight seeds
from 1.47 to 1.28 s, and the worst only from 1.96 to 1.93 s.

Exploration had not found this because it judges P4's 15 s, and its racks have too few nodes. `SpreadingCutTest` holds the cases.

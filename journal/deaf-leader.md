# A leader that reaches its peers and not the nodes

Raft keeps such a leader, and it hears no complaints, so nothing failed over for as long as the cut lasted (121 s seen).

| Option | |
|---|---|
| The leader steps down when it hears few nodes | It cannot tell a cut from a dead fleet, and one unheard node can be the one that matters. Not built. |
| Followers relay the nodes' messages | It mends every pattern of cuts, but each node must dial again, which a fleet of 4,000 spreads over 2 s, and the leader's test of a node's kernel stops working. Not built. |
| Nodes say whom they reach, and the leadership moves | It uses connections that exist. Chosen. It does not help when every manager is cut from as many waiting nodes. |

A node goes by its kernel's acknowledgements, not by answers. A leader in the middle of a rack's failover answers late too, and
that is the worst moment to replace it.

| Leader cut off, and a node dies | Before | After |
|---|---|---|
| Emulator, 12 nodes, cut from all | no failover | 0.75 s |
| Real processes on a busy machine, cut from all; and from one manager too; from one node | no failover (the first) | 1.0, 0.9 and 0.4 s |

Exploration then found three more ways to have no useful leader.

- **Every sync takes 0.8 s:** an election took 11 s. Candidates gave up before the votes were stored, voters helped a rival while
  storing theirs, and writes of other managers' marks kept the disk busy in front of every real write. With all three mended, a
  commit follows the leader's death within 5 s in 60 of 60 seeds. I did not measure them apart.
- **The leader's disk stalls while it is cut from one follower.** It handed over only if it saw a working majority without itself.
- **Loss.** With 20% on every link, three managers changed their leader 19.5 times a minute. Four times the patience, after three
  silences that ended by themselves in 20 s, makes it 1.3 (15 seeds of 60 s). A commit's p99 rose from 0.90 to 1.05 s. At 5% and
  below nothing changes.

## A leader on the wrong side

The audit found the opposite case. The leader and two holders of a partition heard only each other, but the leader's packets still got out. It dropped the third holder on their word,
and its successor committed that entry. The partition was then left with members that the managers could not reach, for as long as the cut lasted. No seed had shown it, probably since it takes two particular cuts at once.

Stepping down sooner would cost elections under packet loss. Confirming each verdict with a round to the other managers would add a round trip to every failover. So a leader gives no verdict on silence unless a majority has answered
within three heartbeats, which is less than the time to a first complaint. The audit's episode went from 2 failures in 2 runs to a longest wait of 1.2 s in one, and one of the story's three seeds fails without the rule.

**That is only part of a fix.** With the managers' cut 0.1 to 0.5 s after the nodes', 1 of 12 tries still left requests waiting for the whole cut. The leader then still hears a majority when it gives the verdict.
Not tried: a successor that reconsiders the drops which it inherits uncommitted.

# Trusting, writing off and rebuilding the managers

## The problem

A restarted manager asked its peers for marks, and after 3 s went on with whoever had answered. On real processes, one manager
restored from an image and one that had merely been cut off elected a second leader. Both sides of the split acknowledged writes,
and 213 of 640 were lost. Separately, losing two of three managers' disks stranded every intact copy for good.

## The rule

Two designs were weighed, on paper.

**A doubted manager recovers by itself,** as in Viewstamped Replication: it hears enough others, takes the highest term and the best
log's end as floors, and is then an ordinary voter. Raft itself would not change. With five voters it loses an entry: X acknowledges
e and is restored, hears three managers that lack e, and the leader later commits e on X's old acknowledgement and one new one. Its
floor can also be an uncommitted entry of a manager that then dies.

**Only the quorums change** (chosen). A doubted manager takes part at once but is not counted, and becomes sure through a logged
entry, as a learner becomes a voter. An election of everyone is the way out of a blackout.

Three things had to be added to "every voter that is not lost":

- Learners are asked too. With two voters and a learner, the learner's promotion and all that follows can be held by the learner and
  one voter alone, and that voter is then restored. For the same reason nothing commits below the latest membership entry.
- A learner with the best log cannot stand, so it must not refuse. It *waives*: heard, and not counted.
- The model of the rule found what I had missed. A stands, B votes, B then wins a later term with C, C is restored and votes for A.
  A has every vote. So a vote counts towards "everyone" only from a run that also answered the trial before the election.

Asking the lost managers too, and not tracking who is lost, costs one wait: a wiped manager that returns and dies again.

Five stories and the random fault run had to change, since they cut a manager's power while another was away and expected a
leader. The stories now kill the process, or write the absent manager off. The fault run got stricter: it restores images of any
age at once, where it used to give the witnesses 5 s. Of 6,000 seeds two failed, and both because the run took the commit of
commands stored before the last fault for progress, and so skipped its write-off.

## Rebuilding

The first idea was a new group that starts empty and then asks the nodes. Asking first, from one coordinator, and founding with the
whole state as the first command needs no half-built mode in the leader. Nodes are recorded with no boot, so every one registers
again by the ordinary path, running or not.

- The epoch was first meant to be the high bits of the Raft term. A version leaves 23 bits for the term, and a group that overflowed
  its share would have looked like a new epoch and been erased. It is a number of its own.
- The model showed that the highest version plus a pending proposal's members is not enough: a learner can have acknowledged under a
  version that only a wiped primary knew. Every learner and intact former vouches, and the stored proposal is not needed.
- I first ignored the configurations of a surviving manager, as adding nothing. Exploration wiped both members of a partition along
  with two managers, and a node that had been down since before its drop passed for a member. The survivor knew better. With no
  survivor nothing can show it: the writes are gone either way, but the partition serves where it would have waited for `recover`.
- Configurations alone cannot tell whom to wait for, as a partition may have moved wholly onto absent nodes. Hence the charter.

**Rebuilding unasked** after a blackout ends the wait for a dead manager. I limited it to when no node has registered, since a
rebuild interrupts every partition. My first version stored the epoch for good when it asked, and I guessed that a node failing
between the survey and that round was too rare to matter. It failed 32 of 600 seeds drawn around such a blackout: a node with a
stalled disk answers the survey and never stores the epoch, the absent manager returns, and the other nodes refuse a group that
works. Two coordinators of one ordered rebuild stranded a cluster in the same way. The epoch is now a promise that its coordinator
can release. The same 600 seeds pass.

**Adoption of forgotten configurations stays,** for managers that are resumed from images of their memory. Their proofs return with their disks, so they are sure and have still forgotten.
Managers that were restored and rebooted [rebuild themselves](bugs/restored-managers-lose-writes.md) instead.

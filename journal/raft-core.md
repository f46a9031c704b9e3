# The managers' Raft core

## The problem

The managers must run unchanged in the emulator, and their election is on the path of the number that matters most:
when a rack and the manager leader fail together, no partition gets a new primary until there is a new leader.

No library fitted. Ratis, JRaft and jgroups-raft start threads and read the real clock. MicroRaft 0.9 is deterministic,
but its time-outs are whole seconds, its store blocks, and an earlier probe made it lose an acknowledged write (it
commits on two of four voters) and stall for good in two ways (a refused pre-vote's term is ignored; a full log cannot
take a new leader's first entry). Those three became the first tests here, in `KnownDefectsTest`. The estimate for a core
of our own was 1,500 to 2,500 lines. With storage, transport and comments it came to about 3,200.

All figures below are from the emulator's default hardware: 250 us one way, 1 Gbit/s, 1 ms syncs.

## Who stands first

Heartbeats go every 50 ms, and a follower stands after 350 ms of silence. The usual way to avoid split votes is a random
extra wait. The alternative is to stand in order of id, 50 ms apart, and draw at random only for a retry. Time from the
fault until the new leader has committed and applied its first entry, 1,000 seeds each, as median / p99 / worst in ms:

| Fault | Managers | Random 0 to 200 ms | In order of id (chosen) |
|---|---|---|---|
| Leader silent | 3 | 402 / 528 / 779 | 352 / 354 / 354 |
| Leader silent | 5 | 374 / 489 / 518 | 352 / 354 / 354 |
| Leader silent, 20 ms syncs | 3 | 439 / 559 / 812 | 384 / 394 / 396 |
| Leader killed | 3 | 71 / 193 / 894 | 14 / 15 / 15 |
| Leader killed | 5 | 46 / 155 / 180 | 14 / 15 / 16 |

The followers' logs were equal in these runs. Each voter ahead in the order that is down or behind adds 50 ms. A killed
leader costs no silence: its connection breaks, the redial is refused, and that is proof enough.

The price is elections under heavy loss. Five managers, 100 commands a second, ten minutes, with the loss at every
machine, so that a path loses twice as much:

| Loss at each machine | Elections | With a 4 MB command every 10 s | Time with no leader (small commands) |
|---|---|---|---|
| 0 | not run | 0 (in an hour) | not run |
| 1% | 0 | 6 | 0 |
| 5% | 148 | 151 | 1.6% |
| 10% | 167 | 170 | 26% |

Two retransmission time-outs in a row outlast 350 ms. We left that: a longer time-out would be paid in every real
failover, and partitions keep serving without a leader. A time-out that grows after needless elections was not tried.

## Long commands and snapshots

A heartbeat behind 12 MB on a 1 Gbit/s link waits 100 ms for each follower. The first plan was a second connection for
bulk data, but the two would still share the link, and a command could not exceed a frame. Instead a command is cut into
entries of 128 KB, with at most 1 MB on its way to a follower, and joined again when it is applied. A new leader's first
entry voids an unfinished command. Snapshots travel in blocks of the same size and resume after a break. In
`LargeDataTest` a 200 MB snapshot is taken and sent while every commit takes under 100 ms.

## One log file, written afresh

Segments would save rewriting, but need rules for a segment whose sync failed and for bytes that were read from the page
cache after a kill. The whole log is in memory anyway, so there is one file, and it is written afresh and renamed at
start-up, after a snapshot and after any failure. That one path covers all three. Nothing waits for it: the leader's
disk is one vote among the others, so a hung one delays no commit, and after a second the leader hands over.

## Empty, damaged and rolled-back disks

A seat belongs to a disk id. An empty or damaged directory gets a new id, so its votes do not count. The leader sees the
new id, seats it as a learner and promotes it. A cluster is created only if every listed manager answers that it has never
been in one, so `init` is harmless on a wiped manager.

A rolled-back disk keeps its id, so others must expose it. Every message carries the sender's count of synced changes,
and each sync is announced to all. A restarted manager asks the others what they saw. There is no complete answer: with
three managers, a check that could never be fooled has to hear from both others, and then one dead manager blocks every
restart. So it waits 3 s for the absent, and never works with a manager that it has not asked. The first version of this
rule could deadlock ([the bug](bugs/raft-outdated-membership.md)).

What is left open: a rollback goes unseen if no reachable manager heard of the lost changes. If a majority of the
directories is lost, the group stops, and there is no command to go on from the rest.

## How far the tests can be trusted

`RandomFaultTest` runs 40 s of kills, power losses, pauses, cuts, packet loss, slow, hung, full and failing disks, wipes,
bit flips, rollbacks, handovers and membership changes. Then a minority stays down for good. The first 10,000 seeds gave
35 stalls, all from the bug above, and no disagreement. After the fix, seeds 0 to 19,999 pass.

That test lets the witnesses hear a manager's mark before rolling it back. With rollbacks at any moment instead, 1,500
seeds gave no disagreement. In 64 of them the manager kept its seat, and the group went on committing.

Every test passed the first time it ran, which proved little, so we planted bugs:

| Planted bug | Scripted tests | First failing seed |
|---|---|---|
| Half of the voters may commit | caught | 157 |
| A refused pre-vote's term is ignored | missed, then caught | 46 |
| The backlog limit applies to a leader's first entry | caught | 1 |
| Acknowledge before the sync | caught | 5 |
| Trust a failed sync | caught | 4 |
| No rollback check | caught | 0 |
| A wiped voter's vote counts | caught | 22 |
| Commit an earlier term's entry by counting copies | missed, then caught | none in 1,000 |

The script for the ignored term was wrong: a heartbeat still in the old leader's connection brought back the higher term,
and hid the deadlock. The last bug had no script at all, and random faults do not find it. Both have one now.

# Recovery by evidence

## The problem

Release 6bfe78a lost acknowledged writes under default settings while intact copies existed. On real processes one node restored from an image
lost 60 of 460 writes with no alarm, and in another case both intact copies were then deleted. Of 1,008,000 new seeds at least 10 failed, and over 200 more lost a
write and were excused by the checker.

Of the 47 notes in `bugs/`, 19 had one of two causes. In 11, silence was taken as proof of a disk: a restarted node was trusted unless a witness contradicted it within 5 s, 3 s or
0.5 s. In 8, the managers shrank a configuration first and then inferred from roles (stand-in, cover, heir) who held what. Each fix had added a witness or a wait. So we
changed the mechanism, to the rules in [docs/recovery-rules.md](../docs/recovery-rules.md).

The old code mixed two questions. *Where does the log end?* needs evidence, but only from the latest members. *Who has the bytes?* needs no trust, since index and term identify them.
`Takeover` now answers them one after the other, and the managers answer neither: whom they appoint matters only for speed.

## Who drops a member

The rules that we started from let only the primary change the members. The managers advise, the primary proposes with a floor, and commits freeze until the outcome, so that the
floor covers all that the leaver acknowledged. That costs a second decision for each partition while writes wait.

| Option | Longest write wait, rack and leader | Rack alone | Configurations | Manager's longest turn |
|---|---|---|---|---|
| 6bfe78a: the managers drop, and nothing is remembered | 0.45 s | | 11,428 | 22 ms |
| A. The managers advise, the primary proposes (commit `4e3b3ab`) | 0.70 s | 0.63 s | 33,878 | 41 ms |
| B. The managers drop at once, and the leaver stays a *voucher* until the floor has risen | 0.46 s | 0.45 s | 22,891 | 24 ms |

Emulated, 4,000 nodes and 300,000 partitions at a twentieth of peak, seed 1, default settings; the first row is the figure that the release published. A was measured as B with the managers' own drop switched off, so it has
the vouchers' second proposal too, but that comes after the wait.

A misses our limit of 0.6 s, so we chose B. A third option, that the primary's complaint carries its proposal, we rejected on paper: it freezes commits on a mere suspicion, so a hiccup
of 300 ms while the managers are down would stop a healthy partition until they are back.

B made the freeze needless everywhere. Whoever leaves, by either path, becomes a voucher: a takeover that no sure member answers must hear it, but its answer alone is never enough. The next
proposal is made at a version in which it is already out, so that floor covers it. One mechanism serves drops, swaps and surplus members, and losing the managers in the midst of a change stops nothing.
The price is a window, from a drop to the next proposal, in which a blackout leaves the partition waiting for the dropped node. It is milliseconds in a small cluster and up to 2 s at 4,000
nodes, where such proposals are held back so that they do not delay the failover. B had not been modelled when we began, so [the model](recovery-model.md) was written beside the code.

The managers drop only when two members on different machines have been heard since the failure, and one is sure. Safety does not need that. It is there because a drop takes away
the leaver's power to vouch alone, which is a loss of availability if the others are about to fail too.

## Smaller choices

- **A lost member is expelled at once,** and not kept as a member that may not ack. Keeping it would put one node in a configuration twice, as a lost member and as a learner with its new disk.
  The two-machine test at commit then covers a partition that losses have left with one member.
- **A sure primary asks nobody.** It is itself the one sure answer, so it opens its term a round trip sooner than before, and other members' uncommitted tails are cut off. Their clients retry.
- **The managers keep the chain of proven boots,** and tell the node at registration. The node's own list is not enough: an image taken after a clean stop proves a boot that the configuration may still name, although a later
  boot has acknowledged writes since. Rewriting every configuration at each proven restart would have cost 300,000 changes for each of three members.
- **A node without state never leads.** We first planned to let it fetch the state. But any former that could supply a state at the stand-in's base can also take the stand-in's log, which takes
  milliseconds where a copy of 2 GB takes a minute.
- **A stand-in is a member like any other,** marked as lacking the state. When two formers return it is the surplus one and goes. Its log starts at the commit point, which the member that it replaces has reached, since
  that one stays a member until the swap. The old code needed a remembered index and a limit of 20,000 entries for this.
- **Acks carry no version.** So a commit can rest on acks that were given before a proposal's outcome was stored anywhere but on the primary. Waiting for every member to store it would add a sync and a round trip to
  each failover. Instead `rebuild-managers` also hears the learners of the highest stored version.
- **A lost history is recognised by its openings.** A node that is no longer named has no primary to compare logs with, and a trimmed log cannot be compared anyway. A term that begins on doubted logs, while there are formers or learners,
  puts its opening entry into the configuration. A copy that is committed at or beyond that index in an earlier term is kept, with an alarm.
- **Reads while a partition waits for a second machine** are confirmed by one commit of the managers for all of a node's partitions. A new primary cannot commit its opening entry then, so it reads only if nothing but openings lies
  beyond its commit point. A write there may or may not have been acknowledged, and either guess can be wrong.

## What went wrong on the way

- A dismissal stayed in force while the partition had any learner, so that a flapping member could not prevent every swap. When the only learner was the appointed former itself, both live members stayed dismissed for ever.
  The first 1,500 seeds found it.
- After `recover`, a read was confirmed by the managers before the new history had committed anything. A second `recover` then went on from a longer log, and the read had seen writes vanish that came back. A recovered
  history is now read only once it has a floor.
- Such a read also skipped the grace, as we had reasoned that it shows only what is committed. But a new primary commits earlier terms' entries during the grace, and the deposed one, still on its leases, may never have seen
  them commit. Reading the code against the model found that. No seed had.
- Leave to go on alone was offered whenever no stand-in could be named. A second machine with a slow disk was given up and taken back every second, and the primary's proposal fell into one of the gaps (9 of 30,000 seeds).
  It is now offered only once every other machine has been out for 5 s.
- A primary whose other members had all been lost read with no lease at all, since any successor has to fence it. An operator wrote it off while it was paused, and recovered the partition. It now asks the managers.
- "Who has the bytes needs no trust" holds for entries, which index and term identify. A state is not checked that way, as it may be ahead of the log. After a `recover`, a given-up former was tried as the primary and yielded, but in that quarter of
  a second a stand-in took its copy from "the primary" (1 of 30,000 seeds). A state now comes only from a complete member, or from an intact former where no term has begun in doubt, and it counts only once the committed log has its last entry.
- `recover` started empty when its source was damaged between the inspection and the restart. The entry that the dry run named is now the floor, so the ordinary takeover enforces it.

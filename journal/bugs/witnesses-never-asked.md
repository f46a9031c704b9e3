# A rolled-back disk was trusted though a running peer knew better

**Found by** reading the emulator's excuse for undetectable rollbacks against R6. `WitnessTest` has two
stories. Before the fix each broke P1 on seeds 1, 2 and 3 ("began its term at entry 3, although 3 had been
committed"), so acknowledged writes were really lost.

**Cause.** A peer's mark reached the managers only by chance: in a complaint, in the peer's own
registration, or when the restarted node dialled it. A dropped member does none of these, though it hears
heartbeats for seconds after the drop. And the 5 s that witnesses were given ran on the clock from the
registration, so a leader that had been paused, cut off or just elected trusted the disk without having
listened at all.

**Kind of fault.** Silence was taken for consent. Now:

- The leader asks every node that shares a partition with the restarted one for all its marks (`Witnesses`).
  It gives up on one only after 3 s in which the restarted node itself was in touch, and 5 s after the registration.
- A node passes on the last mark of any peer that goes quiet, which covers peers that no configuration names any more.
- A node keeps a peer's mark of the boot before beside the latest. It used to overwrite it, so its own crash
  could destroy testimony that was still on its way.

When every peer has answered and no member is down, there is nobody left to wait for, so the disk is
trusted about 1 s after its registration and not 5 s.

**A wrong guess.** The first version did not wait for peers that the managers believed down. The first story
still lost its write: that belief was as old as the leader's pause.

**A second case.** Once the excuse was narrowed, seed 10261753 lost writes: both remaining members were rolled back unwitnessed,
and compared logs only with each other, while a learner beside them held everything. When no log has been running
throughout, a new primary now gives its learners 0.5 s to answer, and adopts a better log from them too.

**A third.** In seed 10909702 the learner's disk hung during that fetch, and the primary went on once it was removed, though it had
seen a commit point beyond its own log. It now reports that log as damaged. Its log had lost its last batch to flipped bits, on a disk with
other damage. Recovery [distrusts such a tail](damaged-tail-taken-for-torn.md), but did not look at a segment with no intact batch at all. Now it does.

**What turned out not to be a bug.** The excuse also covered a rolled-back heir whose stand-in did have its
base. There the heir finds no position in common with the stand-in's log and yields, as
`HeirTest.anHeirThatWasRolledBackBelowTheBaseNeverServes` shows. It passed before the fix too.

**Why exploration missed it.** It ended such runs early and counted them as passing.

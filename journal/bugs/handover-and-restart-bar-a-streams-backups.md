# A handover and one full restart barred every later backup of a stream

**Found by** a tester of release 0.7.

**How it showed.** After one node's restart, and later one of all nodes, `backup` said that a partition "has lost entries", and went on saying so.

**Cause.** A restarted primary reports every term since the floor as an opening, and a handover raised no floor. So the handover's term became doubtful afterwards, and the partitions that were written in it had set no [landmark](../following-streams.md#whether-a-history-has-a-position).

**Fix.** A stream's primary raises the floor in each new term. It asks as soon as all members have the term's first entry, so in the turn of its first commit.

| Option | Outcome |
|---|---|
| A landmark before every term that has no floor yet | 32 handovers would push a real restart's landmark out. |
| Each partition stores the term in which it went on after a doubt | Exact, and not built. It changes the request ids' format, and gives every partition a landmark. |

**Cost.** One more configuration for each handover or regrouping of a stream. No write waits for it.

**What is left.** If all members end before the managers have that proposal, the backup is still refused (`TracedPositionTest.norDoesOneJustBeforeIt`, expected to fail). By reading, so it may be after `regroup` has merged streams that restarted in different terms. Both err on the safe side, and a new directory takes the backup.

**Tests.** `TracedPositionTest.aHandoverBeforeAFullRestartCastsNoDoubtInAStream`, and `streams/one-full-restart-bars-the-next-backup`.

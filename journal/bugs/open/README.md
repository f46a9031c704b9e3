# Seeds that still fail

Seeds 3,000,000 to 3,100,010 on commit 7a074f6 gave these five. Each file's first line replays it. They are not shrunk, and not in the test suite.

| Seed | Broken | What the trace shows |
|---|---|---|
| 3002569 | P1 | A member synced a write and was killed 28 ms later, and bits of its log were then flipped. Recovery took the last batch for a torn write. The other member's disk hung, and after 5 s the first led alone, without the write. |
| 3040281 | P2 | The same on the only member, killed 89 ms after its last sync. |
| 3081043 | P4 | The only member restarts, and its READY stand-in's disk then hangs. The member fences for ever. |
| 3082549 | P4 | The only member restarts with a PENDING stand-in, and has not been appointed again 4 s later, when the check falls due. |
| 3020820 | P4 | Of two members, one has restarted and the other, the primary, is out. No successor is appointed in time. |

The first two lose acknowledged writes. They are the case that [the promises](../../../docs/promises.md#their-limits) call undetectable, and the checker excuses it only in narrower
forms. We did not widen the excuse, because these two could be detected: in both, recovery found other damage on the same disk. A log with any known damage should
distrust a bad tail, and not call it torn. That is the fix to make.

The last three were only skimmed. Each has an unverified member as the only candidate. In the last two the 5 s wait for witnesses seems to run past the checker's deadline, after planned stops that took 10 s.

# Seeds that still fail

Seeds 3,000,000 to 3,100,010 on commit 7a074f6 gave these three, and two that are [fixed](../damaged-tail-taken-for-torn.md). Each file's first line replays it. They are not shrunk, and not in the test suite.

| Seed | Broken | What the trace shows |
|---|---|---|
| 3081043 | P4 | The only member restarts, and its READY stand-in's disk then hangs. The member fences for ever. |
| 3082549 | P4 | The only member restarts with a PENDING stand-in, and has not been appointed again 4 s later, when the check falls due. |
| 3020820 | P4 | Of two members, one has restarted and the other, the primary, is out. No successor is appointed in time. |

They were only skimmed. Each has an unverified member as the only candidate. In the last two the 5 s wait for witnesses seems to run past the checker's deadline, after planned stops that took 10 s.

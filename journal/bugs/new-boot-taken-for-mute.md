# A node that had just registered was taken for mute

**Found by** exploration: seeds 4300000337 and 4200013062, with syncs of 0.8 s.

**Cause.** The leader probes a node that is down, and that answer was still owed when the next boot registered. So the new boot counted as mute before it could speak.
If it was a partition's only member, a former was appointed in its place, or replaced it within a millisecond. After a `recover` that former's log was of no use, which took it 7 s to find.

**Fix.** A new boot's second to answer begins when its registration is committed.

| Failing runs of 24 | 4300000337 | 4200013062 |
|---|---|---|
| Before | 3 | 10 |
| A registering node counts as confirmed | 0 | Not run |
| Only the choice of a primary waits for it | 2 | Not run |
| **It is not mute** | 2 | 5 |

The first option saves a commit too, but would let every decision rest on a form that may be a second old. Neither it nor the second keeps the member from being replaced.
In the runs that still fail and that we traced, the right node leads, and [too many syncs](../serial-syncs.md) follow.

**Test.** `SlowHardwareTest.theOnlyMemberLeadsOnItsReturnThoughItsLastBootOwedAnAnswer`.

# The chat example acknowledged a post that it could never deliver

**Found by** a tester, on real processes. A post of 4,000 characters to 2,500 members reached nobody, also after `failed --retry`.

**Cause.** `publish` sent every member's copy in one write, which may send 8 MiB. Nothing bounded a text or a group. Likewise, a page of 100 long messages could pass the limit of a result.

**Fix.** A post goes out in steps of about 4 MiB. Later posts wait in the group's rows, so each member gets them in order. `join`, `post` and `schedule` bound names and texts while a caller is there to hear.

**Not chosen.** A bound on members: `join` is answered at the user's key, before the group could refuse. Steps of several posts side by side: when a member leaves, the steps' borders move, and a later post passes an earlier one.

**Test.** `ChatTest.longPostsReachALargeGroupInOrder`, which failed with the step made endless, and `checks/bugs/callers/chat-post-is-never-delivered`.

**Cost.** A text may take 32 KiB, and a name 256 bytes. A post that waits behind another takes one row, and does not hold its author back. Pages of longer texts that were stored earlier can still be too large.

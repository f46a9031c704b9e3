# A replica discarded its state before its copy had arrived

**Found** by reading, while [heirs](heirs-that-could-not-inherit.md) were mended. `ShelvedStateTest` has the stories. With the fix taken out,
six of its eight cases end with "it would start EMPTY, losing every write".

**Cause.** A returning node that the primary's log no longer reaches must log new writes from a new base at once. It erased its log and
state to make room. If the members were then lost, so were the writes that this very node had synced as a member, which P1 says survive.

We first saw it only for a former that must stand in. It holds for every learner: two members can be lost during a copy as well as one.

| Option | Outcome |
|---|---|
| Copy first, and reset afterwards | Not built. Writes would wait for the whole copy, or rest on one disk (R7). |
| Apply the old log, checkpoint, and keep only that | Not built. The tail holds acknowledged writes whose commit this node never heard of, and perhaps some that were never committed. A crash would leave them looking committed. Writers would also wait for the checkpoint. |
| Write the old tail to a file of its own | Not built. It adds a format, and up to a gigabyte of copying before the stand-in is ready. |
| **Shelve it: store the old log's shape under a second number** | Chosen. Recovery already takes any stored entry of the right index and term, so nothing is copied, and the reset is as quick as before. |

The memory store needed only to stop erasing, since the checkpoint with the highest index counts. The disk store imported in place, so each
partition now has two key areas. The price is disk space for both states, heap too if the memory store had loaded the old one, and the old log's entries, while a copy runs.

A shelved state never serves by itself: between its end and the new base lie writes that it lacks. Only `recover` goes back to it.

**What a second reader found.**

- A copy that arrived ahead of its log took the shelved state's place, and `recover`, after naming that node, started it empty. It now goes on from the copy.
- If damage took a whole shelved log, a state that had applied it was offered as the empty one.
- A copy that `recover` gave up at its very end stayed in the disk store until some later flush, and a restart took it for the state.
  In either store a crash just after the recovery could do that (12 of 50 aimed seeds). A recovered primary now starts its term only once what it gave up has left the disk.

**Why exploration missed it.** Its checkers judge answers and availability. Here the partition is rightly unavailable, and no answer is wrong.
The loss shows only after `recover`, which exploration does not run. The stories and the outside check now do.

# Peers as go-betweens

**Problem.** After the managers have rebooted, a node that cannot reach them may know what they have forgotten, may have been replaced, or may be neither. Each calls for something else:
accuse, stop, or go on. Its peers reach both sides.

| Option | Outcome |
|---|---|
| The node guesses | It [stopped though it was the witness](bugs/witness-stopped-by-a-peer.md), and [held partitions up](bugs/cut-node-after-a-managers-reboot.md) when it was neither. |
| Peers pass on the managers' leaps, and the node judges | An attempt at this kept only the last few, and a tester overflowed them with five reboots. The managers would also still not hear the node. |
| **A peer carries the question and the answer** | Chosen. The leader judges as it does a ping, so the rule exists once. |

A node tells each peer its era. One that hears of another era answers with the highest version that it knows, and names the era, which shows that it spoke after the leap.
It enters the era only if it has learnt nothing since. Configurations that came too early are kept, and weighed again then.

**Cost.** A small message on each link after each leap. A node testifies to one peer every 0.3 s, and less often in a large fleet. Like a complaint, a testimony is taken on the peer's word.

**Limit.** It needs a link, and so a partition in common. A witness that the others have dropped is heard only when it reaches a manager.

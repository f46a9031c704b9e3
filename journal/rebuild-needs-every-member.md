# A rebuilt partition needs every member's copy

**Problem.** With the managers' disks and all of a partition's members gone, `rebuild-managers` went on from the highest configuration that was left. A node that had been
dropped while it was down still stored one that named it, so its old copy was served with no `recover`. Exploration had been told never to draw both losses together.

**What is evidence?** Let V be the highest version that anyone stores. A later term needs a member's answer, and a later version of V's term needs its primary. Each stores
the configuration first. So whoever took the first step beyond V is a member of V or its primary, and from there it can go on alone, or with nodes that V never names.

| Option | Outcome |
|---|---|
| One intact member of V is enough | The bug. The stale node is such a member. |
| A manager that is left vouches | It may be the one that lagged. Its configurations still count as candidates for V. |
| All but one member, if `min_copies = 2` | The one may have gone on with a stranger that was wiped too, and a wiped stranger cannot be told from a new one. |
| A member that ran on and lately heard its primary | That bounds nothing: the rest can have happened after its last word. |
| **Every member and the primary still have the copy** | Chosen. The same disk id is not enough, since a node deletes its copy once the partition has moved away. |

**That argument had a hole,** which one seed in 87,000 found (46324107). A primary proposes a learner and dies before it stores the answer. The learner takes over, and is wiped with
all that followed. Every member of V is intact and knows nothing. So V's learners must have their copies too, and a primary proposes a learner only once it has stored the version that names it.
7,900 seeds that all lost the managers had not shown it. Nor had the model, whose primary was never succeeded. It now may be, and the model fails without either half of the fix.
In the product, `NewConfigurationTest` guards the wait for the stored version.

**The price.** One wiped, damaged or written-off node beside the loss of the managers now stops that node's partitions until `recover`, though mostly nothing is lost.
A story that wrote off the primary during a rebuild and expected service now expects the wait. The rebuild that starts by itself after a blackout declines in that case, as the absent manager knows more.

**What it cannot see.** A member on a restored image says "nothing came after V" and believes it. So do members that were away while `recover` went on without them. Exploration draws
both losses together only where neither has happened, and while one node is unharmed. We had forgotten the last: five seeds wiped every disk of the cluster and waited for a rebuild.

**What the new draw found.** Seed 45105895: a node joined while the only survivors were down, so no charter that was left named it. The rebuild did not wait for it, and it would have deleted
the one copy with the latest writes when it registered. It now becomes a former of each partition that has no members.

With the rule taken out, 16 of 4,845 seeds fail for P1 or P2. The model fails without it too (`without=EVERY_MEMBER_ANSWERS`). On real processes, with three managers and two of three nodes wiped, none of 48 keys was served and `recover` offered the third node's copy.

# The role went round the loops of two machines that were cut apart

**Found by** exploration: seed 990317137 on `caf7ae77`. Its shrunk scenario fails on `a3092c1f` too. A write waited 19 s.

**Cause.** Two nodes of two loops were cut apart, one had just rebooted, and the third hung in its start. Each end of the cut was blamed in turn. The managers also appointed a learner on the sure member's other loop, which had no state and yielded at once. Each new term withdrew the offer to go on alone. The sure member proposed that after 12 s, the proposal was [put off](alone-beside-a-starting-machine.md) for the starting machine, and another appointment overtook it.

Two other long waits had the same shape. In each, the only sure member was cut from every other node.

| Scenario | Wait | What kept the role from the sure member |
|---|---|---|
| `cut-from-all-after-reboots` | 27 s | A cut's penalty lapses between two tries. In that gap a former passed for one that could reach the sure member, and replaced it just as it proposed to go on alone. |
| `cut-after-pauses-and-a-restart` | 16 s | The others' complaints made the sure member count as down, and then as back. Each return had their yields forgotten, while its own one yield still counted. So they went first, again and again. |

**Fix.** A node that is not sure can take over only through a sure member, so it is not put ahead of one that it cannot reach.

- A primary that is blamed for its cuts is not replaced by a loop of its own machine, nor by a node that every sure member's survey misses.
- While a sure member could be appointed, those that were lately cut from it are not. If it yields, they have their turn during its pause.

**A wrong guess.** That the second rule was needed only for formers. Seed 35 then showed a restarted member taking the role six times in a row.

**Tests.** `OpenScenariosTest` has the three scenarios. Before, the first failed with 100 of 100 seeds, the second, shrunk further, with 24 of 200, and the third with 4 of 3,000.
Another change of timing had hidden the third by the time of the fix, so its test does not show that it is gone. The second one's does fail without the rule for restarted members.

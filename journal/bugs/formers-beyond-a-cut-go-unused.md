# Two nodes beyond a cut went unused beside a log keeper

**Found by** exploration of f0b6ed9a, in seeds 202701107577 and 202701108283: "for 15 s a second machine has gone unused".

**How it showed.** A primary was cut off from all other nodes, and went on with a log keeper. A former with the state and a second node were up, and reached each other and the managers. Writes were served, but the state stayed on one disk for as long as the cut, and writes would have ended once the keeper's log was full.

**Cause.** Before there were log keepers, nobody could take over from a primary that had gone on alone, so nothing looked for a successor. A former can now do so through the keeper's log.

**Fix.** If the primary's surveys reach no node, a former surveys too. If that reaches one, it is appointed.

Only a try shows whether the keeper's log goes on from the former's, and writes wait for it. So each life of a former gets one. My first version passed its story and neither seed: the rules for cuts took the role back before the former could join, and the only one that could take over counted as lost.

**Not chosen.** Letting the checker ask only what the present primary reaches. That is all it asked before log keepers, but the two copies can be had.

**Tests.** `LogKeeperTest.twoNodesThatReturnBeyondACutTakeOverThroughItsLog` and `oneThatCannotIsTriedOnlyOnce`.

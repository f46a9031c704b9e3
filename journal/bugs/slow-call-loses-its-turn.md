# Beyond a client's limit of connections, a slow call was never answered

**Found by** reading the manual, and shown in the emulator with a limit of two.

**Cause.** Every connection had to take turns, and a turn ends after 12 s at most.

**Fix.** A connection whose turn was once cut short keeps its place while it has open calls, as long as half of the places are left for the others.

**Cost.** Such a call is still sent twice, and other nodes share fewer places.

**Test.** `ClientTest.aSlowerOneKeepsItsConnectionWhileOthersCanTakeTurns`.

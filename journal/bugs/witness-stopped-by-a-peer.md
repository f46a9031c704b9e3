# Restored managers stopped the node that knew better

**Found by** a tester of the managers. It was the recorded price of [stopping replaced processes](replaced-process-still-acks.md), and worse than we had thought.

**How it showed.** Managers came back from images of a clean stop, which named an earlier boot or disk of one node. That node alone held the later writes, and had not reached them yet.
A peer passed it their configuration, and it stopped as "replaced". Nobody was left to accuse the managers, and the old data was served.

**Cause.** After a leap, a node cannot tell "you were replaced" from "you were forgotten". It guessed the first.

**Fix.** It no longer guesses. It refuses to follow under such a configuration, and asks the managers [through the peer](../go-betweens.md). If they have forgotten what it knows, they rebuild themselves.
Otherwise it enters their era, and the same configuration then stops it.

**The twin.** A removed node's number was refused to any process that had been admitted, also one that joined later under managers that are forgotten. It is now refused only to the removed process and its earlier boots. That has no test.

**Cost.** If the managers have rebooted and are down again, a replaced process stays up until they return. It acknowledges nothing.
If the restored managers had already led the partition with a disk that is gone, the rebuild leaves it waiting for `recover`.

**Tests.** `CutFromManagersTest.aWitnessIsHeardAndNotTakenForAReplacedProcess`, and `ReplacedNodeTest.theOldProcessStopsThoughTheManagersHaveRebooted` for the other side.

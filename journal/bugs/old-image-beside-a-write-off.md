# After a write-off, an old image is believed

**Found by** exploration, and shown on real processes by a tester of replication: 137 writes were lost, with an alarm. **It is not fixed.**

**Two runs that no process can tell apart.** Members A and B lose power while the managers are down, and B is written off. In one run A's disk is intact. In the other,
writes followed and A came back from an image. Until B returns, every message and every stored byte is the same, and `write-off` is the operator's order to go on.
So the loss is made loud instead: A raises an alarm as it goes on, and B raises one and keeps its copy if it returns.

**Left to try.** If nothing has been written since, go back to B's log when it returns. Reads will have seen the older state meanwhile.

**The last moment.** B truncates, in silence, a write whose commit it had not yet stored ([why](committed-tail-truncated.md)). Left to try: keep any tail of a node that was written off.

**Tests,** both expected to fail: `OldDiskTest.anOldImageBesideAWrittenOffNodeLosesNothingOnceThatReturns` and `aWrittenOffNodeKeepsAlsoTheLostWriteOfItsLastMoment`.

# Restored managers went on before the witness's testimony came

**Found by** a tester of [the fix for the stopped witness](witness-stopped-by-a-peer.md), on real processes: about 4,000 acknowledged writes were lost, as before that fix.

**How it showed.** The managers came back from images of a clean stop. The node that knew better was cut from them, but reached its peers. Those were appointed 5 ms after they had registered, and its testimony came 0.75 s later.

**Cause.** A clean stop spares the wait for absent nodes, and so nothing ordered the first decision after the testimony. My story had made no write in between.

**Fix.** After such a leap the nodes are *invited*. A partition with an invited node that is unheard is held for 3 s from when the first of its nodes is heard. The list is replicated, since the nodes may start under a later leader.

**A wrong guess.** I first counted only nodes that owe no answer. One that has just registered still owes that to its dead predecessor's probe, and was appointed at once.

**What remains.** A witness that is out of everyone's reach for longer is an absent node, beside which a planned reboot must go on. That is the README's row on images.

**Cost.** After a planned reboot of the managers, the partitions of an absent node wait up to 3 s more. A snapshot lists the invited among the unheard, as the complements of their ids.

**Test.** `CutFromManagersTest.aWitnessIsHeardBeforeItsPeersServe`.

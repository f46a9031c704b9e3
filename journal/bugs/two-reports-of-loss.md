# Two reports of a loss in a million seeds

**Found by** exploration on `dd7171c`. Both are open: the checkers are unchanged, and each seed still fails. What follows is read from their traces, and nobody else has checked it.

**Seed 30827605, "the saved message 7 is missing".** The message was entry 500, acknowledged by nodes 2 and 3. Both disks were then wiped, and the operator ran `recover`
from node 4, which had entries through 442. So the loss was accepted. A read was later answered from exactly that state. The checker learns that a history has forked only when an entry of the new
branch is applied. Here the nodes lost 40% of their packets to the end, no such entry was applied, and so it held the read against the old branch.

**Seed 30905423, "began its term at entry 96, although 96 had been committed".** Entry 96 opened a term and held no write. Its two members were wiped, and the managers were rebuilt.
Node 0, whose disk the draw had spared because it held every write, opened a term of its own at 96. Writes 1 to 95 all survive. The draw spares a disk for each write, and the checker speaks of entries.

The second is one write away from a real gap, which [the promises](../../docs/promises.md#when-a-saved-write-can-be-lost) state: once the managers and all of a partition's members are gone together, a rebuild takes an older copy for the latest.

**Next.** Fork at the first read in a recovered history too, and let the draw spare a disk for a term's opening. Both change a check, so they need an independent judge.

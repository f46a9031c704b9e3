# Two reports of a loss in a million seeds

**Found by** exploration on `dd7171c`. Neither lost a write that the promises cover. A second reader came to that from the traces before reading this page.

**Seed 30827605, "the saved message 7 is missing".** The message was entry 500, acknowledged by nodes 2 and 3. Both disks were then wiped, and the operator ran `recover`
from node 4, which had entries through 442. So the loss was accepted. A read was later answered from exactly that state. The checker learns that a history has forked only when an entry of the new
branch is applied. Here the nodes lost 40% of their packets to the end, no such entry was applied, and so it held the read against the old branch.

**Seed 30905423, "began its term at entry 96, although 96 had been committed".** Entry 96 opened a term and held no write. Its two members were wiped, and the managers were rebuilt.
Node 0, whose disk the draw had spared because it held every write, opened a term of its own at 96. Writes 1 to 95 all survive. The draw spares a disk for each write, and the checker speaks of entries.

**The first was the checker's error.** A read in a recovered history now gives up the writes that lie beyond both that read and the entry that the dry run named. If the history later keeps one of them, the read is reported after all.
With only that change the seed passes on `dd7171c`, with the same trace. `CheckersTest` has the cases.

**The second was one write away from a real gap.** The managers had committed a floor that node 0 lacked, and the rebuild took node 0's older configuration for the latest although its other member had been wiped.
[Managers](../../docs/managers.md#rebuilding-the-managers) has the rule that a rebuild follows now.

# An ended log went before the store had listed its child

**Found by** a tester of release 0.7, as seed 155708828055 with `regroup`: "node:5 is intact, yet lost".

**Cause.** A parent's log was empty, as after a copy, so no child needed its entries and it was removed 8 ms after the merge. The node was killed before the store's list had the child. The start found the parent's state without its log, could not begin the child from it, and reported damage.

**Fix.** The logs from which a stream began stay until a durable list has that stream. With only that change, release 0.7 passes the seed, with the same timing up to the kill. It costs nothing.

**Test.** `RegroupingTest.soDoesAnEmptyOneUntilTheListHasItsChild` checks the rule itself. Without the fix, its restart happened to do no harm.

**Two other seeds of that search.** In 155708828168 a node is paused and removed, and the next level is then enabled without it. The checker takes the paused process's own memory for taking part, so that is a false alarm, and is left as it is. In 155708828199 a message is late after a burst of 25,000 calls/s with 2 ms each. It still fails, and is not traced.

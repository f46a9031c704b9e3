# A saved text with an unstable order needs `@Migrates`

**Found by** a review. A right service may save a text that lists a hash table, whose order differs from process to process. e2c9c0e7 upgraded it. The check of a new version's `load` now drops its keys' writes, or holds its heap partitions back.

**It cannot be told from a loss.** One version keeps a queue and another a hash set, and both store `p,a`. The same next version, with a wider table, turns that into `a,p`. The node has the same bytes and the same code in both runs, and only the queue has lost something. Excusing a text with the same characters would also excuse two swapped balances.

**So both are refused,** and the changelog names the step. Nothing is lost if the mark comes late.

**Test.** `SavedTextTest`.

# A bad sector at the log's end stopped a node at every start

**Found by** the tests of unreadable sectors, as what [earlier fixes](bad-sector-in-a-small-file-stops-the-node.md) had left.

**Cause.** Without its end, a node cannot know what it has acknowledged. It can go on only as a new disk.

**A fix that was undone.** The node waited, and gave its log up once the managers had found two copies of each of its partitions elsewhere. That [lost writes](passing-read-error-erases-a-sound-disk.md). A pause of a peer also kept it waiting for good, with a `/health` of 200.

| Option | Verdict |
|---|---|
| Move the whole directory aside, and start empty | No byte is lost. But a node that is 85% full has no room for its copies, which take hours, and only an operator could put the directory back. |
| Go on without asking | Three nodes that share a passing error would each forget the same write. |
| **With the managers' leave, go on as an old image of the same disk** | Chosen. It gives up a third copy of the last writes, for the seconds of a catch-up. |

**Fix.** The node asks the managers, as the undone fix did. They agree only if each partition that names it has dropped it, has begun its term, and has two whole members that answer afresh. They never agree while any history that they have forgotten may be on it.
The node reads the place once more, and then scans its log as if it ended there. It keeps its disk's id, its store and all the earlier entries, and marks every log as damaged, so the rules for old images do the rest.
Without leave, or with no readable manifest, it stops and changes nothing, as before. That is why errors on all files of the log still cost nothing.

**What is left.** If the error would have passed, and both other copies are lost before the catch-up, the writes from the bad sector on are lost too. The step could not be taken back, until [the file was set aside](passing-read-error-gives-up-the-last-copy.md). Exploration draws no bad sector at a log's end.

**Tests.** `BadSectorTest.besideTwoSoundCopiesItGoesOnWithoutItsEndAndTakesNoCopy`, `itKeepsItsEndWhileOnlyOneOtherHasThoseWrites`, `FailedReadsTest` and `store/unreadable-end-of-the-log-stops-a-node`.

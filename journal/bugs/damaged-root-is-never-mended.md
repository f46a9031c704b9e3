# A last member's damaged root was never mended

**Found by** a tester, on real processes, in 2 of 2 runs.

**How it showed.** Two nodes were away for longer than the log keeps writes, and the last 16 KB of the survivor's largest run went bad. A minute after both were back, 60 of 60 keys still got "needs rows that no running replica can read".

**Cause.** Without a run's root, `HoleSearch` could not tell which rows it held, so [mending](../mending-from-a-damaged-peer.md) fetched nothing. The other nodes waited for a copy that the primary could not give.

**A wrong sign.** The script came to pass with no fix, because a node that is left alone now keeps its whole log, and both peers caught up from that. The bug still took one peer that was far behind, and one that had lost its disk.

**Fix.** The list has each piece's range, so a lost root makes one hole of each of its run's pieces, and the rewrite leaves those pieces unread. The peer must have reached the run's last entry, as for any hole, so it brings back no old value.

**What is left.** A shard's partitions share each root. From level 4 a shared run has it twice, which outlasts wrong bits in one where parity does not help. If both are lost and no peer has the rows, all of its partitions stop.

| Option for that | Why not |
|---|---|
| The second root in a sector of its own | The first one's sector also has the blocks just under it, which lead to most of the run. |
| The roots in the list | The list is replaced whole, and would grow by up to a kilobyte for each piece. |
| Finding the blocks again by their checksums | Nothing tells a block of groups from one of rows, and a small run has its rows in the root. |

**Tests.** `DamagedRowsTest.aLostRootIsMadeGoodByAPeerThatWaitsForACopy` and `store/damaged-end-of-a-run-is-never-mended`. `DamagedStreamsTest.oneBadRootStopsNone` shows the second root, and `soDoesTheEndOfAFile` is expected to fail.

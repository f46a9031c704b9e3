# A last member's damaged root is never mended (open)

**Found by** a tester, on real processes, in 2 of 2 runs.

**How it showed.** Two nodes were away for longer than the log keeps writes, and the last 16 KB of the survivor's largest run went bad. A minute after both were back, 60 of 60 keys still got "needs rows that no running replica can read".

**Cause.** Without a run's root, `HoleSearch` cannot tell which rows it held, so [mending](../mending-from-a-damaged-peer.md) fetches nothing. The other nodes wait for a copy that the primary cannot give.

**Not fixed,** and no fix was tried. One hole over all groups is left to try. It must not take old values from peers that are behind.

**Test.** `store/damaged-end-of-a-run-is-never-mended` is expected to fail.

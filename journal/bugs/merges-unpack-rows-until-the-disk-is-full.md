# Merges unpacked rows until the disk was full

**Found by** a tester of release 0.7. Seconds of overwrites filled a quarter-full disk on every replica, for good.

**Cause.** A merge that was behind wrote plain, to save time. But all room is counted in stored bytes, on the assumption that a merge does not grow. A short disk makes small runs, which kept merges behind. At no free byte no step had room.

**Fix.** One rule: what was read compressed is written compressed (`RunEngine.compresses`). It also holds for the mending of damaged rows, and for a cut piece in a copy of files, which both unpacked too.

**Cost.** A store with compressed rows spends the time for zstd even while its merges are behind, so its writes wait for merges sooner. That was not timed. Rows that do not compress cost what they did.

**Left.** A disk that release 0.7 has filled to its last byte must be enlarged, or its node emptied.

**Test.** `PiecesTest.aMergeThatIsBehindUnpacksNothing`, and `checks/bugs/store/merges-unpack-rows-until-the-disk-is-full`.

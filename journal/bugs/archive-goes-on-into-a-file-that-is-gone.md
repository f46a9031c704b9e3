# An archive went on into a file that had been moved away

**Found by** a tester, on real processes. It reported a lag of 0.4 s, and 37,557 of the 43,848 writes that it claimed were in no file.

**Cause.** The archive was written through a descriptor, and its end by a path. Nothing compared them.

**Fix.** `ArchiveFile` requires at each sync that the path is still its file. The saved partitions and the manifest are looked for every ten seconds and at the end. If one is missing, the command fails and names no time.

**Cost.** None.

**Test.** `BackupClaimsTest.anArchiveEndsWhenAFileThatItNeedsIsGone`.

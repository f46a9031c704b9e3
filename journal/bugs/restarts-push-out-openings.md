# Restarts made a partition forget where it may have lost writes

**Found by** a tester's reading, and confirmed in the emulator: every machine went back to an image, the cluster restarted a dozen times, and a primary said that it held a lost entry. The next backup would have replaced the only copy.

**Cause.** A configuration kept the eight latest openings, and took the absence of one as proof. Plain restarts shared the list with terms that began on doubted logs. So they pushed out what protects an absent node's copy, barred formers as sources of a copy, and kept a written-off node's alarm alive.

**Fix.** `Openings` has a list for each kind, and the latest term that it has dropped. An entry from before that term is not known to be held, so its backup is not replaced. Only doubted openings count for write-offs and for the sources of copies. Either kind proves that an entry is lost.

No bounded record can be exact: any of the restarts may have been the one from images, and only its own opening tells which backups it cut off. Merging old openings was rejected, since they also decide which copies are kept and gone back to, and must be true. Having each backup recorded in the cluster fails for an archive that is killed.

**Also.** After a primary had ended unheard, its backups were doubted, but not those that had been displaced by a start on another disk. One of them could return as sure. They are now doubted too.

**Cost.** After 32 such openings, a backup from before them needs a new directory, if the log no longer reaches it. A configuration can grow by some 800 bytes.

**Tests.** `TracedPositionTest.laterRestartsHideNoLoss`, `OpeningsTest`, `DraftTest`.

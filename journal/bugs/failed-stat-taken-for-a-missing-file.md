# A file that could not be looked at counted as missing

**Found by** a tester of disks, on real processes with a library that made `stat` fail.

**How it showed.** Nodes restarted while `stat` of one segment gave an I/O error. Each took its log for damaged and cut it, and 36 of 36 keys were lost. Managers started blank in the same way.

**Cause.** `Files.isRegularFile`, `isDirectory` and `exists` answer false on any failure. The list of a directory's files left the segment out.

**Fix.** The listing throws, and the process stops unchanged. `DurableFiles.exists` is false only for "no such file". It now decides wherever absence lets something be made anew
or deleted: `process.txt`, the kept versions, a backup's manifests, `cluster.json` and an authority's keys. The number of stores is found likewise.

The tester named two twins. A failed read of `charter` or `heard` counted as an absent file, so a node forgot its promise to a rebuild; it now stops. And a kill between the two renames
of a store's mend left no store; the whole copy now gets the name `store-replacement` first, and a start puts it in place.

Looked at and left: where a wrong "no" only gives an error, or leads to a move or a creation that refuses to overwrite.

**Cost.** A dangling link in a loop's or manager's directory now stops the start.

**Tests.** `FailedStatTest`, `BadSectorTest.aNodeDoesNotGoOnWithoutWhatItKnowsOfTheManagers`, `DamageTest.aKillBetweenTheRenamesOfAMendLosesNoRow` and `StoreDirectoriesTest.aLoopThatCannotBeLookedAtIsNotTakenForANewOne`.

**Its first form** stopped every heap node at its second start: the list of kept versions looked inside `first.txt`, and "not a directory" had become an error. A tester's script for another bug showed it. The names are now checked first (`ReloadingServiceTest.aHeapServiceIsHostedAgainOnceItsNodeHasBeenAdmitted`).

# A rebuild believed nodes that were restored from images

**Found by** a tester on real processes: after a reboot with one manager late, 72 of 72 writes were missing from answers, with no command and no alarm.

**Cause.** The rebuild dropped the marks that the surviving managers held, and used only the coordinator's memory.

**Fix.** The coordinator fetches the state of the manager that remembers the most, and judges each restarted node by it as a registration would. The unasked rebuild waits for the absent manager, unless every member of each affected partition is an image, where that manager could not help.

**What failed first.** The story passed and the real processes did not. The last marks were in the managers' logs, but beyond the commit point that a reboot finds. Marks are true whether they commit or not, so every manager now also sends those at the end of its log.

**Test.** `RebuildMemoryTest.oldImagesOfTheNodesAreNotBelieved` and `whatAnotherManagerKnowsCountsToo`.

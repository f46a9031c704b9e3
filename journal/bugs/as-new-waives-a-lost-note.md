# `import --as-new` ran lines twice after a lost note

**Found by** reading. A test then showed it: partition 0 had lost a file's note, the file was mended, and `--as-new` ran its first line again, with exit 0.

**Cause.** One option waived two checks. Daily files that share a line such as "ok" always need it, so their commands never saw the refusal for a lost note.

**Fix.** `--as-new` no longer waives that refusal. `--other-than` does, for the imports that it names, and the refusal prints those names. A bare switch would have ended up in the same daily command, and waived the next loss too.

**Cost.** One more option. A command with `--as-new` reads the list of jobs from the partitions that it writes to, as others do.

**Test.** `ImportTest.aMendedFileWhoseNoteWasLostIsRefused`.

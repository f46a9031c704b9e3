# An import ran the lines of a like file twice

**Found by** a tester of release 0.7, in three scripts of `clients/`, and by reading. Each run exited with 0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `import-repeats-a-copy-with-most-of-the-lines`: 3 of 20 cut copies ran again | "Most of a file" was judged by 16 samples | Any shared line refuses a file, until `--as-new` declares it new | `SurveyTest.noCopyOfAnEndOrOfAStretchOfALargeFilePasses` |
| `import-repeats-a-file-that-began-small`: 4,990 lines ran twice | Only a file's first part had samples | Every part has fingerprints | `SurveyTest.theLinesOfLaterPartsAreKnownToo` |
| `import-repeats-lines-that-two-given-files-share`: 3,000 lines ran twice | A command's files met only the ledger as it had been read | Each planned part joins the ledger in memory | `ImportTest.filesAreComparedWithinACommandAndAcrossCommandsThatStartTogether` |
| By reading: two commands that start together with two lengths of one file | Their notes had different keys, so both were taken | All parts are numbered in one row, so the second note conflicts, and that command plans again | The same |
| By reading: `--start-over` with a file's beginning made the whole file new | A file that was all there did not count as an overlap | It counts where its lines would run again | `SurveyTest.startingOverWithItsBeginningDoesNotRepeatAFile` |
| In the manual: a file that was mended after partition 0 had lost its note | Nothing compared the note with the other partitions | A new part is refused while a partition has a job that the ledger lacks | `ImportTest.aMendedFileWhoseNoteWasLostIsRefused` |

[The design](../files-that-overlap.md) has the options, and what can still pass.

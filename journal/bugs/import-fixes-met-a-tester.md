# What a tester found in the new import

**Found by** the tester of [those](import-repeats-lines-of-a-like-file.md) [fixes](import-gives-up-sound-lines.md), within half an hour. The scripts are in `leads/`. The first four came with the fixes.

| Script | Cause | Fix | Test in `SurveyTest` |
|---|---|---|---|
| `import-as-new-repeats-a-file-that-it-has-run` | `--as-new` waived every overlap, so the repeated command ran a changed file again | It never passes over half of a known file, which 0.7 refused too | `noDeclarationPassesMostOfAKnownFile` |
| `import-repeats-a-trial-whose-lines-had-all-failed` | The whole file counted as new, and the trial's lines were then retried unchecked | Unchanged failed lines identify their file. A retried line is compared with later files | `aTrialThatFailedAltogetherIsContinuedAndNotTriedAgain`, `aFailedLineThatALaterFileHasRunIsNotTriedAgain` |
| `import-retries-a-line-into-a-key-that-its-file-erased` | All lines had one date, so one before the erasing line counted as behind it | Each file has its own date, and an erasure notes its line's number | `aBadLastLineKeepsItsDateOnceItIsMended`, and `ImportTest.aLineIsOlderThanAnErasureUnlessALineBeforeItHasErased` |
| `import-cannot-retry-very-many-lines` | 700,000 spans did not fit one note | A part has at most 20,000 | `scatteredLinesAreTriedAgainInPartsThatFitAWrite` |
| `import-forgets-files-of-the-last-release`, first half | Later parts of 0.7 have no fingerprints | Beside one, a new file must be declared | `aNewFileIsDeclaredBesideAPartWithoutFingerprints` |

**Open:** that script's second half. A file is known by one sum over its valid lines. If one of them is no longer valid, as an `@Internal` line that 0.7 stopped at, the sum cannot be matched, and the file is refused. Nothing runs twice, but the rest cannot be imported. A fix needs each partition to prove which lines it has run.

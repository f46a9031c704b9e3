# An import gave up lines that had never run

**Found by** testers of release 0.7: `clients/import-gives-up-good-lines-for-good`, `leads/import-never-runs-sound-lines-behind-bad-ones` and `leads/import-never-runs-lines-after-the-service-is-mended`. 16 lines that overflowed the stack had the method refused, and 18,025 sound lines were noted as failed. No rerun tried a failed line whose text was the same.

**Cause.** Only timers and messages could wait for a refusal, a version or mended rows. An imported line and a call of `for-each` were passed as failed.

**Fix.** Both are sent back unrun, and their senders repeat them. A part notes the version of the service, and its failed lines run again, as a new part, under another version or with `--retry-failed`.

**What went wrong on the way.**

- The first version compared the enabled schema's version, which never changes for a service on rows. The script still failed. It is the lineage's current version now.
- Parts of release 0.7 have no version, which counted as a change, so a mere resume after the upgrade ran failed lines. A tester found that within ten minutes (`upgrades/import-runs-a-line-that-failed-under-the-last-release`).
- Lines travel in batches, whose failures were named only once the whole batch was answered. A line that waited hid the bad one before it, and the file with that one blank was then refused. Each line is now finished as soon as all before it are.

**What is left.** A line that can never run, as on rows that are lost for good, holds up its partition's import, and may not be left blank. To allow that, each partition would have to prove which lines it has run. The version is noted for the part, so a line that fails after an upgrade in mid-import is tried once more.

**Tests.** `ImportTest.soundLinesWaitWhileTheirMethodIsRefused`, `ImportTest.aCallThatThrewRunsOnceTheServiceIsMendedButAnInternalOneNever`, `SurveyTest.aFailedLineRunsAgainWithOtherCodeOrOnRequestAndKeepsItsDate` and `SurveyTest.codeThatWasNotNotedHasNotChanged`.

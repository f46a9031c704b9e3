# A retried transition had two results under one id

**Found by** a search of 130 seeds. Seed 122 of `aPlannedSwitchLosesNothing` broke the rule that an id which is logged again gets its first result. No caller saw anything wrong.

**Cause.** A transition that does nothing answers with the partition's present station, and an operator's retries shared an id.

**Fix.** Each attempt has an id of its own.

**Test.** Only that search. The change draws other random numbers, so the seed does not replay the same run.

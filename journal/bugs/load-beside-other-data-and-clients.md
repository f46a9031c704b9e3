# `load` blamed the cluster for earlier data, and crashed on a later version's calls

**Found by** a tester of release 0.7, with `checks/bugs/user/second-load-of-an-application-blames-the-cluster`, `checks/bugs/user/load-crashes-when-another-client-calls-a-new-method`.

**Showed as** "P2 not linearizable" at a second load, and "the method is not known".

**Cause.** A load renames its users, but not a workload's fixed keys. It decoded every logged call with its own jar's schema.

**Fix.** An unexplained answer at a key that is not named after the load's users is undecided. A call that the jar lacks is decoded with the schema that comes with the entries, and its key is checked without the log.

**Test.** `LoadWithLaterCallsTest.aFixedKeyThatAnEarlierLoadHasWrittenIsUndecided` and `aCallThatOnlyTheClustersVersionHasStopsNoLoad`.

**Cost.** Such a load still ends as incomplete, since the model cannot know the earlier state: `second-load-of-an-application-is-incomplete` shows that. A real wrong answer at a fixed key is reported as undecided too.

# A manager crashed when every node of a rebuild was written off

**Found by** seed 61908026, and then by a tester who followed the advice of `status`.

**Cause.** The schema was taken from the answers of the cluster's nodes, and there were none.

**Fix.** The remembered schema is enabled: see [rebuild-changes-the-settings.md](rebuild-changes-the-settings.md).

**Test.** `RebuildTroublesTest.itEndsThoughEveryNodeThatTheClusterHadIsWrittenOff`.

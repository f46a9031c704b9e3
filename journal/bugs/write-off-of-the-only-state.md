# The dry run of `write-off` promised a copy that was not there

**Found by** a tester of the operator's tools. The last whole member and a stand-in that was still copying lost power, and only the stand-in returned. The dry run said that the partitions would go on from rebooted nodes. After the write-off they had no state to go on from.

**Cause.** It counted every remaining member as a copy.

**Fix.** It says so when the remaining members all lack the state.

**Test.** `WriteOffTest.aStandInThatIsStillCopyingIsNotPassedOffAsACopy`.

**Since** the [one rule for witnesses](../one-rule-for-witnesses.md), such a write-off is refused.

# An error whose `getMessage` failed ended every node

**Found by** a tester of services. One read ended its primary, and the gateway's retries ended the other two. 6434e623 does the same.

**Cause.** The text of a dropped call was made from the service's own `toString`, outside the call's guard.

**Fix.** If that fails, the error's class is named.

**Test.** `HarmfulCallTest.anErrorThatCannotDescribeItselfFailsOnlyItsCall`.

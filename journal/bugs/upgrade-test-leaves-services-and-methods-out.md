# A test of an upgrade skipped renamed services, and could not call new methods

**Found by** a tester of release 0.7, with `checks/bugs/user/upgrade-test-skips-a-renamed-service`, `checks/bugs/user/upgrade-test-cannot-call-a-new-method`, `checks/bugs/user/upgrade-test-blames-messages-that-wait-for-an-added-service`.

**Showed as** a broken upgrade that passed, and sound ones that crashed or "lost" messages.

**Cause.** The earlier class was found by its name, and taken for added if that was missing. Every call was encoded for the first version, from which the default workload was drawn too. Messages were owed whether or not their service was enabled.

**Fix.** The earlier class is found by its interface's simple name, and several candidates are refused. A new method's call is sent as it is, its refusal has no effect, and an actor tries it again each second. The read-back waits until every running node takes the new methods. If that never happens, the run says so, and their messages are not owed.

**Test.** `SimOfOwnCodeTest.anUpgradeFindsTheEarlierClassOfARenamedService`, `KitExcusesTest.anUpgradeCallsTheNewMethods` and `messagesMayWaitForAServiceThatALostNodeKeepsOut`.

**Cost.** Seeds of an upgrade that adds methods draw other calls than before. In 22 of seeds 1..40 of one such upgrade the roll never ended, so more seeds are needed to try the new methods.

# One dead node stops its partitions after most managers reboot

**Found by** a tester of the changes to the managers, on real processes. Two of three managers lost power and one node died. All managers came back, and two members of each partition had never stopped, yet that node's partitions waited for it. 6434e623 serves. The first line of `status` also counted them as serving.

A second tester showed the same for a node that runs and is only cut off from the managers: 27 s without service after another node died, against 1 s on 6434e623. Such a node is [now heard through its peers](cut-node-after-a-managers-reboot.md).

**Cause.** It is the price of [doubting restored managers](restored-managers-lose-writes.md).

**Fixed:** `status` no longer counts a partition as serving whose writes wait for that reason. Test: `RestoredManagersTest.afterAPowerLossTheyWaitForAnAbsentMemberUntilItIsWrittenOff`.

**Open: the wait.** Take two runs. In the first, two managers lose power and a node dies. In the second, those three are cut off from the rest; the two managers drop the other members, the node goes on alone and saves a write; then it dies, and the two managers are restored from images.
Every process that is up has seen the same in both: silence, and then two rebooted managers with logs that agree with the third's. Serving in the first means answering without a saved write in the second.

I weighed two ways out. Trusting a manager that ran on fails in the second run, where one did. The length of the silence rules out going alone only if it is under 8 s, and no machine reboots that fast.
Lost writes are worse than a wait that `write-off` ends, so the fix stays.

**Test.** `RestoredManagersTest.membersThatRanOnServeThoughMostManagersRebootedAndTheThirdIsAbsent`, expected to fail.

# In a cold start, the last copy stopped with exit 0

**Found by** a tester, on real processes. After a blackout the nodes returned before the managers. The one that had gone on alone stopped without an alarm and was replaced, and 40 of 80 writes were lost.

**Cause.** Only a node that had registered looked for last copies.

**Fix.** Until then it goes by the configurations on its disk. Both nodes are still ready, or a cluster whose managers start last would never come up.

**Test.** `ReadinessTest.aLastCopyIsAnnouncedBeforeItsNodeHasMetTheManagers`, and `checks/bugs/operator/ready-while-behind-in-a-cold-start`.

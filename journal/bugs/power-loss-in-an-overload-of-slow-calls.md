# A power loss in an overload of slow calls breaks P4

**Found by** exploration: seeds 1200012499, 1200012596 and 1200012895 of `e5ada9a3`. Calls take 2 ms, clients have a time-out of 30 s, and a burst meets a power loss. A call waits over 15 s.

**Cause.** An overloaded client gives up a backlog from its newest call on, and stopped at the first that may have run. A failover puts such calls among the newest, since other keys' calls pass a hot key's. One of them shielded 10,000.

**Wrong guess.** That the burst was too short to count as an overload. A trace showed that it had been noticed in time.

**Fix.** The client steps over such a call.

**Test.** `OverloadScenariosTest.aPowerLossInSuchAnOverloadKeepsP4`.

# A second fault meets a node that is still coming back

**Found by** `checks/bench/failovers many-users`: three nodes with 7,200 partitions. A pause 17 s after a killed node was started cost writes 4.2 to 5.3 s, and a planned restart 6.0 to 7.4 s.

**Seen** in one drill on a busy machine, at 25,000 calls/s. The killed node registered 13 s after its start, and no partition had its three replicas 4 s later, when the planned stop began. So each had two members, and one of them was leaving.
Some partitions then did not serve for about 4 s. That is close to the 5 s for which a leaving member waits for a third, but the link was not traced.

**Not fixed.** The start and the catch-up must be quicker, and a partition should go on serving while its leaving member waits. No test shows it.

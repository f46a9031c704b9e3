# Busy links that lose a little pass for cuts

Found by seeds 940003239 (one copy beside a second machine) and 940017959 (P4). Links lose 2% of their packets and add 20 ms, under writes of up to 2 MB or 250 requests a second. Live nodes report that they get nowhere with each other, so members are dismissed and the primary changes again and again. In the first seed the partition then goes on alone; in the second a write waits too long. That queues on the links cause the reports is inferred, not measured.

Tests: `OpenScenariosTest.largeWritesOnLossyLinksStayOnTwoMachines` and `aBusyClusterOnLossyLinksServesInTimeAfterLosingDisks`.

Open: no fix was tried, for lack of time. The scenarios are not shrunk. 6434e623 fails the first seed as P4 and passes the second.

# A last member that no node hears goes on late

Found by seed 940017231, as a wait of 17 s (P4). The primary is isolated, and the member that takes over is cut one way from every node. The managers name one stand-in after another, each of which gets nowhere, and first offer going alone 16 s after the takeover. Why the offer is so late was not traced into the code.

Test: `OpenScenariosTest.aLastMemberThatNoNodeHearsGoesOnInTime`.

Open: no fix was tried, for lack of time. The scenarios are not shrunk, and whether 6434e623 has the bug is not established.

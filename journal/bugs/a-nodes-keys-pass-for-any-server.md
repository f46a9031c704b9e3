# A node's keys passed for a manager or another node

**Found by** reading the code. All nodes and managers had one certificate, so the keys of any one machine could vote, lead, or take another node's place.

**Fix.** `keys` makes a pair for each node and manager, whose subject names the process. Both ends of a connection check the other's greeting against its certificate: the role for the purpose, and the id.
Managers also talk to each other on the kind of connection that nodes report on, so those messages are checked one by one (`Restricted`), as is the sender of each Raft message.
The emulator gives each node and manager its identity, so every story would fail on a check that refuses a rightful message.

**What stays.** The new certificates keep `OU=server`, since released clients demand it of a listener. Earlier keys cannot be given new pairs, and go on working with a warning.
`keys` still makes the shared pair, for scripts that hand it out and for ids beyond those foreseen. The protocol tolerates crashes, not lies: a node can still say what is false in its own name.

**Not chosen.** Keeping the authority's key, to issue pairs later. That would make one more file whose theft gives every right.

**Tests.** `NamedKeysTest`, `HelloTest.onlyTheSharedCertificateSpeaksForBothNodesAndManagers`, `TlsTest.aNodeProvesItsIdUnlessItHasOnlyTheSharedPair`. `DrillTest` runs real processes on such keys.
The client of 6434e623 called a cluster that had been renewed to them without a stop.

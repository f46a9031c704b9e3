# Replacing every manager and node stranded running clients

**Found by** a tester of the clients. The cluster was whole, but a Java client failed on 44 of 48 keys for good, and an idle gateway on all.

**Cause.** A client kept its first list of managers, and learned a route only by calling that partition. It also learned the feature level only on a new connection.

**Fix.** The check of the time, every 4 s, also asks a node for the managers and the level (`Bearings`). If the nodes that it knows are gone, it asks a manager for others. The given addresses stay in the list.

**Cost.** Up to two more small exchanges with nodes for each client in 4 s. A client that is cut off during the whole replacement has nobody left to ask.

**Test.** `RunningClientTest`, and `callers/replaced-machines-strand-clients`.

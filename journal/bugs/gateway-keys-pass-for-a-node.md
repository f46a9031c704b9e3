# A gateway's keys could act as a node or manager

**Found by** reading the code. The gateway and the status page had to be given the server's pair, the very files with which a node starts.

**Cause.** Only the server's role could listen.

**Fix.** `keys` makes a fourth pair, with a client's rights, that may listen for Redis clients and browsers. No dialler takes it for a server.
Earlier keys cannot be given the pair, since their authority's key was never kept, so they keep working with a warning until they are renewed.

**Not fixed.** Nodes and managers share one certificate, so one can pass for another, and open connections outlive a change of keys.

**Tests.** `TlsTest.aGatewaysKeysCannotPassForAServer`, `HelloTest.aGatewayMayDoOnlyWhatAClientMay`.

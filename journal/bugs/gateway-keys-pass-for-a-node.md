# A gateway's keys could act as a node or manager

**Found by** reading the code. The gateway and the status page had to be given the server's pair, the very files with which a node starts.

**Cause.** Only the server's role could listen.

**Fix.** `keys` makes a fourth pair, with a client's rights, that may listen for Redis clients and browsers. No dialler takes it for a server.
Earlier keys cannot be given the pair, since their authority's key was never kept, so they keep working with a warning until they are renewed.

**A mistake in the fix.** A gateway chose between the two pairs only at its start. Renewed with a gateway's pair alone, it went on with the old server's, and was shut out
at the last step. A renewal on real processes showed it. It now chooses each time that it reads the files.

**Tests.** `TlsTest.aGatewaysKeysCannotPassForAServer` and `aGatewayOnTheServersPairTakesUpItsOwnWithoutARestart`, `HelloTest.aGatewayMayDoOnlyWhatAClientMay`.
None of them starts the commands, so `OwnKeysTest` was added, which fails if one loads the server's pair in place of its own.

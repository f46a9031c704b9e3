# Open connections outlived renewed keys

**Found by** reading the code. A certificate was checked only in the handshake, so a holder of stolen keys who stayed connected kept every right after a renewal.

**Fix.** `TrustedPeers` keeps the other side's certificates for each open connection, dialled or accepted. When an authority leaves `ca.pem`, it verifies them again and ends those that fail.
The gateway ends its connections as at a planned stop, so a rightful client loses no reply.

**Not chosen.** Verifying again at every change of the files, or at expiry. A cluster whose keys have expired runs on its open connections, and the first machine to get new keys would cut the others off.

**Cost.** At the last step of a renewal nearly all connections are made again at once. With three nodes and three managers on two cores, under about 400 writes a second, no write failed, no member was dropped, and the slowest write took 0.99 s. A large fleet was not tried.

**Tests.** `TlsTest.aConnectionEndsOnceItsAuthorityIsNoLongerTrusted` and the two after it; `CallingTest.aGatewayEndsAConnectionWhoseAuthorityItNoLongerTrusts`.

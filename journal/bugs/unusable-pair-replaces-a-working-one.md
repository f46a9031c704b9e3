# A renewed pair with which nobody could connect replaced the working one

**Found by** a tester of the keys, with an authority of its own. The pair had a P-521 key, was not valid yet, or had no chain to `ca.pem`. Every new connection then failed.

**Cause.** A renewal checked only that the key fits and that the certificate has not expired.

**Fix.** A new pair must also pass the check of trust that peers will make, and sign a handshake in memory. It is tried again each second, so it is taken up once it is valid, or once its authority has come.

**Not checked.** A change of `ca.pem` alone, which must always shut the old authority out; the chain of a holder whose earlier pair had none to its own `ca.pem`; and the keys at a start, when there are no others.

**Tests.** The two in `TlsTest` whose names begin with `aNewPair`.

**The twins,** from a second tester: a pair with no `OU`, or without `clientAuth` or `serverAuth`, was still taken, since the trial handshake trusts anyone. Those are now checked too. `TlsTest.aNewPairMustNameItsRightsAndAllowWhatTheyNeed` failed before.

## Another holder, a key that may not sign, and `ca.pem` beside an unfit pair

**Found by** a third tester of the keys. A node took up another node's or a client's pair, or one whose key usage lacks `digitalSignature`, and was cut off. And while a pair was refused, so was a new `ca.pem`:
the old authority stayed trusted, and peers with new keys were shut out.

The key that may not sign was taken only with the JDK's TLS. BoringSSL already refused it in the trial handshake.

**Cause.** The check did not know who the process is, and read only the extended key usage. The three files were taken or refused as one.

**Fix.** A new pair must pass for its process, and allow signing. When a pair is refused, missing or expired, the authorities are taken alone. A later pair is still compared with the last whole set,
or the loss of the old authority would have waived the check of its chain.

**Tests.** `TlsTest.aNewPairThatNamesAnotherHolderIsNotTakenUp` and the two after it.

# `REFUSED` for a write that took effect on a node with another's certificate

**Found by** a tester of the clients, who gave a running node another node's pair. Of 21 new clients that were told `REFUSED`, 15 had their write applied.

**Cause.** A first call follows the greeting at once. The node accepted the greeting and ran the call, and the client then objected to the node's certificate. It took every rejection to mean that nothing had arrived, which is true only of the node's.

**Fix.** Calls count as undelivered only if the other side did not accept the dial. A running node [no longer takes such a pair](unusable-pair-replaces-a-working-one.md) either, but one can start with it.

**Twins.** A relay already calls every lost call uncertain.

**Test.** `ClientTest.aWriteToANodeWithAnothersCertificateIsNotSaidToHaveHadNoEffect`.

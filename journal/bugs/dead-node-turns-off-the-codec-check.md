# A dead node let a version through that swapped a `Codec`'s fields

**Found by** a tester of upgrades, on real processes.

**How it showed.** While a dead node was still listed, a version with `Pay(to, from)` in the place of `Pay(from, to)` was admitted, and saved rows read backwards.

**Cause.** A node was checked only against the enabled schema, which lacks any codec that one listed node lacks. But a codec is not held back until then, as a method is. A version that only one node had tried left the same gap.

**Fix.** A `Store` service's node is also checked against every schema that a node was ever admitted with. It is refused if it lacks a codec of one and has an unrelated one. Going back to fewer codecs stays possible, and a schema that was once admitted always is again.

**Cost.** A codec of a version that was tried and withdrawn must stay in the constructor of a later version that adds another.

**Left.** Rebuilt managers know only the schemas that the nodes have then, and a restored cluster only the enabled one. Names of parameters are compared only with the enabled schema.

**Test.** `CodecUpgradeTest`.

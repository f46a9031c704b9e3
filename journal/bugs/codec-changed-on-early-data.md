# A `Codec` that changed together with the upgrade from 6434e623 misread old rows

**Found by** the audit, as a suspicion, and then shown by a test.

**Cause.** That release recorded neither its codecs nor a `Store` service's version. `Row(from, to)` and `Row(to, from)` leave the same bytes, so no process can tell the right jar from the wrong one.

**Fix.** Both are refused, as [for the logs of 0.1.0](jar-changed-in-the-first-upgrade.md). A node with a `Codec` is admitted to such data only if `logged_by` names its version. It says so by bringing a lineage in its schema, which needs no new format. From then on the cluster's lineage has its codecs, and judges the other nodes. A heap service needs this only if its version is new. `restore` of such a backup needs `--same-codecs`.

A mark on the class was the other choice, but the safe way is to keep the jar unchanged.

**Test.** `MeaningTest.aChangedCodecIsNoticedInTheDataOfAReleaseThatRecordedNone`, which was expected to fail. `aClusterOfTheLastReleaseLearnsItsCodecs` demanded that the look-alike be admitted unasked, and now vouches for it. Both refusals and both ways out were run on the data and a backup of real processes of 6434e623.

**Cost.** One more step for those who come straight from 6434e623 with a `Codec`.

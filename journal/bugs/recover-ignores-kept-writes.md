# `recover` offered EMPTY beside nodes that kept the writes

**Found by** a tester of the operator's commands, on real processes (`checks/bugs/operator/recover-ignores-kept-writes`).

**How it showed.** After a rebuild, `status` said that two nodes kept missed writes, and the dry run found no copy.

**Cause.** The nodes told a forgotten history by its last term or its stored version, and the managers only by the term.

**Fix.** Both use `Config.hasForgotten`.

**Test.** `RecoverySourcesTest`.

# Removed nodes took data again

**Found by** a tester of the operator's commands, on real processes (`checks/bugs/operator/removed-nodes-take-data-again`).

**How it showed.** Under `Restart=always` a removed node exited, was started again and got its share back. Giving those machines up lost 141 of 300 writes.

**Cause.** The managers refused only the boot that had been removed.

**Fix.** They refuse its disk (`Bygones.wasRemoved`). An empty directory may join under the same id.

**Test.** `OperationsTest`.

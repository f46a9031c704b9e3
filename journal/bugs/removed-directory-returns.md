# A removed directory returns once its number is used again

**Found by** a tester, on real processes: `checks/bugs/operator/removed-directory-returns-once-its-id-is-used-again`. The old machine's supervisor kept trying, and got in during the new node's restart. Giving the old machines back then lost 45 of 600 writes.

**Cause.** The managers remembered a removal by the node's number, and forgot it when that number joined again.

**Fix.** They then keep the disk among the node's replaced disks, marked as removed, and for good. So they do with the earlier disks of a node that is removed. The mark is a position that no log reaches, so the format is unchanged.

**Test.** `OperationsTest.aRemovedDirectoryStaysRefusedOnceItsNumberIsUsedAgain`.

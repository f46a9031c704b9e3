# A full node can stay out after a partial delete (open)

**Found by** a tester, in one of two runs. Its first copies took its free space from 21 to 3 MB.

**Cause,** by reading. A copy is admitted as if it freed the state that it replaces, but that shares files with others.

**Fix to try.** Keep room to empty the sparsest file.

**Test.** `checks/bugs/store/dropped-node-stays-full-after-a-partial-delete` is expected to fail.

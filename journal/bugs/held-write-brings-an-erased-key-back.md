# A write that the client had held brought an erased key back

**Found by** a tester of release 0.7, on real processes.

**How it showed.** A Java client made ten writes while it was cut off from a busy partition. Their keys were erased, the link returned, and four of the writes ran.

**Cause.** Their ids had expired, so the client gave them new dates, and the erasure compared only those.

**Fix.** From level 4, such a write also carries the time at which it was made. A call that has waited for the client's loop is dated by when it was made, too.

**Cost.** 8 bytes in such a request.

**Test.** `ErasureTest.aWriteThatItsClientHeldKeepsTheTimeAtWhichItWasMade`.

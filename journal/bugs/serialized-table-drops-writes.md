# A hash table in Java's serialization had right writes dropped

**Found by** a tester, as a lead, and then compared with e2c9c0e7 on real processes.

| A `KeyState` saves the bytes of a `HashMap` | e2c9c0e7 | Before the fix |
|---|---|---|
| Alone | Dropped at 12, 24, 48 and 96 entries | The same |
| Beside a noted time | Works | Dropped at those sizes |
| With enum keys, after an upgrade of the service | Works | 6 of 8 keys took no write |

**Cause.** The stream holds the number of buckets, and the entries in their order, which for enums differs between processes. The checks that compare field by field took other bytes for another value.

**Fix.** For such a stream they leave out buckets and back references, and compare the remaining bytes in any order.

**What remains.** The first row is the released rule that a new instance must save what it was given, and the manual now names the case. A new version that only moves values within such a stream passes. A text whose order differs between processes cannot be told from a sorted queue, so its next version needs `@Migrates`.

**Test.** `SerializedStateTest`.

# Bytes that looked like a later field put a message off for good

**Found by** a tester's reading of the code, and then shown in the emulator.

**Cause.** A record with an unknown last field always counted as another version's, though a caller can pass any bytes to a `Codec`.

**Fix.** As for an unknown constant, the call waits only if the lineage has such a version. Otherwise it fails, and later messages pass it.

**Test.** `StateGuardsTest`.

**Cost.** None.

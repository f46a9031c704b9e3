# A call that was dropped inside a static initialiser broke that class

**Found by** a tester of services. A primary lost its role while the first call built a word list, and every later call on that node failed with `NoClassDefFoundError`.

**Cause.** A dropped call is unwound by an `Error` at its next loop or method, and by an interrupt. The JVM never runs an initialiser again once it has thrown.

**Fix.** The class loader marks where each initialiser begins and ends, and the thread is neither unwound nor interrupted in between. The caller is answered at once as before.
An initialiser that never ends now keeps its thread, with the alarm for such calls.

An `Error` that the JVM itself throws there [was mended later](initialiser-runs-out-of-room.md).

**Test:** `LeashedLoaderTest`.

# An erased key came back while a service was being added

**Found by** reading the code behind D1. No release had it.

**How it showed.** During the upgrade that adds a second service, a new node ran `eraseKey()`. An older node became the primary, and applied a write whose id was made before the erasure.

**Cause.** A node with several services notes an erasure under the service's name and the key. A node with one looks only under the key.

**Fix.** Until an added service is enabled, the note goes under the key itself.

**Test.** `ErasureTest.norOnANodeThatDoesNotYetHostAnAddedService`.

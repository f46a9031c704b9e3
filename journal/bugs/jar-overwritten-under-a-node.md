# A new jar over the old one broke a running `Store` service

**Found by** a tester of hosts. After `cp new.jar service.jar`, each method that needed a class for the first time failed.

**Cause.** Only heap services ran from a copy in the node's directory.

**Fix.** A node copies the class path before it loads anything from it. Loading first and again from the copy, as heap services do, would have run a `Store` service's
static initialisers twice, and broken one that loads a native library. A class path that holds the node's own directory is still used in place.

**Cost:** one copy of each version in `versions/`.

**Test:** `ServiceCodeTest.aStoreServiceOutlivesTheFilesThatItWasStartedWith`.

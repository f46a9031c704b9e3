# A service ran with Understudy's version of its library

**Found by** a tester of services. A service brought Jackson 2.17, ran with 2.23, and had every write dropped with `NoSuchFieldError`. A mere difference in behaviour would have been silent.

**Cause.** The service's loader asked its parent first, and that holds all of `lib/`.

**Fix.** `--classpath` comes first, for classes and resources. The JDK, Understudy's own packages and JSpecify stay shared, since a fat jar may bundle them. So does SLF4J: a private copy would find no provider, and the service's log would vanish.

**Cost.** Such a library is now loaded twice, and leashed like the rest of the service. A heap service that relied on the wrong version has an upgrade step in the changelog.

**Test.** `OwnLibrariesTest`.

# A locale that was not installed changed keys

**Found by** a tester of hosts, with `LANG=en_US.UTF-8` in a container.

**How it showed.** `call` wrote to another key than the one typed, and showed one user's messages to another.

**Cause.** The launcher went by the locale's name. The JVM fell back to ASCII, and made every other byte the same character.

**Fix.** The launcher asks `locale` what is really in effect, in any category. Whatever starts the JVM, an argument that could not be decoded is refused.
The twin: `process.txt` had the number of loops in the locale's digits, and now has ASCII ones. Both are read.

**Cost.** U+FFFD itself cannot be typed in an argument.

**Tests.** The three on arguments and digits in `HostTroubleTest`.

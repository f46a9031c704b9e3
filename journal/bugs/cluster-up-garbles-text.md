# `cluster up` garbled settings and paths in a Latin-1 locale

**Found by** a tester of the clients. `--setting greeting=grüß` reached the service as other text, which was then fixed for the cluster's life.

**Cause.** Java 17 encodes a child's arguments in the default character set, which the launcher sets to UTF-8, and the child decodes them by the locale. [The earlier fix](locale-changes-arguments.md) covered only the C locale.

**Fix.** Such an argument is refused before any server starts. Giving the servers a UTF-8 locale would have mended settings, and sent a path to another directory than the command's own.

**Cost.** It is refused on later Java versions too, where it would arrive.

**Test.** `LocalProcessTest`.

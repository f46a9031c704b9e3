# `cluster up` garbled settings and paths in a Latin-1 locale

**Found by** a tester of the clients. `--setting greeting=grüß` reached the service as other text, which was then fixed for the cluster's life.

**Cause.** Java 17 encodes a child's arguments in the default character set, which the launcher sets to UTF-8, and the child decodes them by the locale. [The earlier fix](locale-changes-arguments.md) covered only the C locale.

**Fix.** `ChildArguments` spells each argument in the locale's character set, escapes it to ASCII, and has `sh` turn it back. The twins: `rm -rf` of a temporary directory got a garbled path too, and a running server's arguments were read as UTF-8, so `cluster down` did not know it.
A jar in such a directory could not be loaded, since its URL held the locale's bytes. Only the tester's script shows that, as it needs an installed Latin-1 locale.

**A limit.** RocksDB's binding spells paths in UTF-8 whatever the locale. With the disk store, a `--dir` that the locale spells otherwise is still refused before any server starts.

**Tried first.** Refusing such arguments, which also failed on later Java versions, where they had arrived. Giving the servers a UTF-8 locale would have mended settings, and sent a path to another directory than the command's own.

**Test.** `ChildArgumentsTest`, which fails if the words are passed as they are. The tester's script passes.

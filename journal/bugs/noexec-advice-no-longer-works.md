# The advice for a noexec directory no longer started a node

**Found by** a tester of release 0.7, on real processes. With the option that the error names, nodes and commands died in zstd's loader.

**Cause.** Each of the three native libraries was unpacked into another directory, and commands loaded zstd at its first use.

**Fix.** `Natives` gives all of them Netty's directory and one error. Every command that may meet a compressed row loads zstd at its start. RocksDB is still loaded only for the rewriting of an old store, which is part of a node's start.

**Cost.** Those commands unpack 1 MB more at their start.

**Test.** `NativeLibrariesTest`.

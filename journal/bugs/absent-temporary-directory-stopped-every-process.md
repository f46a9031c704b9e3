# A temporary directory that was not there yet stopped every process

**Found by** a tester of the fix for [noexec mounts](noexec-advice-no-longer-works.md), on real processes. It was never released. A cluster of release 0.7 whose `java.io.tmpdir` or `io.netty.native.workdir` did not exist yet failed to start after its upgrade, with an error about free space and noexec. So did a command whose directory was on FUSE.

**Cause.** Netty makes that directory, and zstd is now unpacked before Netty runs. On FUSE the library had loaded, but a file in use stays there under a hidden name, and failing to delete its directory counted as failing to load. NFS keeps such files too, and was not tried.

**Fix.** `Natives` makes the directory, and goes on if it cannot delete its copy.

**Cost.** On such a file system each start leaves an empty directory.

**Test.** `NativeLibrariesTest`, `NativesTest`, and `checks/bugs/upgrades/absent-temporary-directory-stops-a-node`. The first had used an absent directory as its fault, and now uses a file in its place.

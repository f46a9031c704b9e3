# cluster.json was empty after a power loss

**Found** on real machines, by cutting a virtual machine's power; there is no seed. `cluster up` then refused to
restart that machine's nodes.

**Cause.** The file was written and renamed but never synced, so the rename reached the disk before the bytes.
The emulator and the drills lose only what passes through the environment's disk, and the commands write their
own files directly.

**The kind fixed.** Every file that a command writes and a later start needs (`cluster.json`, a process's
nameplate, the unpacked RocksDB library, keys) goes through `DurableFiles.replace`: write a draft, sync it,
rename, sync the directory. The launcher syncs a build before it switches to it.

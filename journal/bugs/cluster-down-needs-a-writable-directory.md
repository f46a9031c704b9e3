# `cluster down` stopped nothing on a volume without inodes

**Found by** a user's trial. The command exited with 2, and every process ran on.

**Cause.** It first made an empty file `NAME.stopping` for each process, by which a later command finishes an interrupted stop. An empty file fits on a full disk, but needs an inode. Its lock was also opened for writing, which fails on a volume that errors have turned read-only.

**Fix.** A kill needs no note, since nothing of it is left to finish. `cluster down` takes a shared lock, which needs only reading, and still keeps out every command that starts processes.

**Test.** `checks/bugs/commands/cluster-down-needs-a-writable-directory`, for both kinds of volume.

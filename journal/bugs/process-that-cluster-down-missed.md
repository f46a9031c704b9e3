# An interrupted `cluster up` left a process that `cluster down` missed

**Found by** following a tester's lead. A `cluster.json` that cannot be written shows it every time.

**Cause.** A process was started before its pid was recorded.

**Fix.** It starts as a shell that waits for a line, which is sent once the pid is on disk. If the command ends first, so does the shell. Searching all processes for the directory was rejected, since a stranger's may name it too.

**Test.** `ClusterOptionsTest.noProcessOutlivesACommandThatDidNotRecordIt`.

# The manifests' names barred a standby in another namespace

**Found by** a tester, with hosts files in place of Kubernetes' DNS. `standby --of` made no progress.

**Cause.** Managers announce `POD.servers`, which in another namespace means that namespace's own. The command put those names in the place of the full ones that it was given.

**Fix.** It keeps both. The cluster's id tells which of them are right.

**What failed.** Full names in the manifests. Managers of an existing cluster stop when their names change, so applying those files would have ended all three.

**Test.** `commands/kubernetes-names-bar-a-standby`, which reads the shipped files. There is no JUnit test, and Kubernetes itself was not run.

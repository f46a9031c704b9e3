# The manifests' names barred a standby in another namespace

**Found by** a tester, with hosts files in place of Kubernetes' DNS. `standby --of` made no progress.

**Cause.** Managers announced `POD.servers`, which in another namespace means that namespace's own. An earlier fix had given only the nodes their full names.

**Fix.** The managers and `MANAGERS` have them too.

**Test.** `commands/kubernetes-names-bar-a-standby`, which reads the shipped files. They were not run on Kubernetes itself.

# With `--init` left on and every node down, a supervisor could still empty every disk

**Found by** a review of what an [earlier fix](init-left-on.md) had left.

**How it showed.** In the emulator, all nodes were down and all managers were emptied. They founded a new cluster, and each node that was replaced in turn was ready at once.

**Cause.** A node owed nothing while the cluster had no partitions.

**Fix.** No node is ready until the partitions are laid out, which takes as many nodes as `--nodes` says. So the supervisor stops at its first, and `rebuild-managers` finds the data on the rest.

**Cost.** A new cluster's nodes can no longer be started one by one, each once the last is ready. Nothing tells that run from the other.

**Test.** `InitLeftOnTest.norIsOneReadyIfNoOldNodeHasEverCalledThem`.

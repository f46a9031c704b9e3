# `cluster up` asked the managers before it would start a stopped node

**Found by** `checks/audit/roll`, minutes after the check of stored states had been put before such a start. It was never released.

**Cause.** The command asked for the status first, to see whether the partitions serve, and for every service. If no manager gave one, it ended, and started nothing. But managers without a leader may be waiting for just those nodes.

**Fix.** It asks only for a service that saves states. Managers that do not answer count as partitions that do not serve: the command says that it has not checked, and starts the nodes.

**Test.** `checks/audit/roll`, in which the managers refuse the earlier build's command.

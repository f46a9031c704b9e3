# A client with one manager's address writes into whatever cluster has it

**Found by** reading the code, and then shown on real processes: a cluster was killed, and a new one started on its ports.

**What happens.** A gateway that was running refused the new cluster, and its write got `REFUSED`. A new `understudy call` wrote into it.

**Not fixable.** A new process knows only what it is given, and the same address is also how one means the new cluster. Remembering clusters in a file on the client's machine
would refuse every cluster that is rightly made anew, and would not help a new machine. `--cluster-id` and `ClientSettings.withCluster` prevent it.

**Test.** `OneAddressTest`, where `aNewClientDoesNotUseTheOtherCluster` is expected to fail.

# A client with one manager's address writes into whatever cluster has it

**Found by** reading the code, and then shown on real processes: a cluster was killed, and a new one started on its ports.

**What happens.** A gateway that was running refused the new cluster, and its write got `REFUSED`. A new `understudy call` wrote into it.

**Not fixable.** Take two runs in which a cluster is killed, another starts on its address, and a client starts on a new machine with only that address. In one its user means the old cluster, and it must refuse.
In the other the user means the new one, and it must call. Every process has the same arguments, files and messages in both, so it does the same in both.

Demanding an id would remove the choice, and fail every program that follows the manual. Remembering clusters in a file on the client's machine
would refuse every cluster that is rightly made anew, and would not help a new machine. `--cluster-id` and `ClientSettings.withCluster` prevent it.

**Test.** `OneAddressTest`, where `aNewClientDoesNotUseTheOtherCluster` is expected to fail.

# A client with one manager's address writes into whatever cluster has it

**Found by** reading the code, and then shown on real processes: a cluster was killed, and a new one started on its ports.

**What happens.** A gateway that was running refused the new cluster, and its write got `REFUSED`. A new `understudy call` wrote into it.

**Cause.** The address was all that a new client knew. A user who meant the old cluster and one who meant the new one gave the same arguments.

**Fix.** The address that `cluster up` and `status` print names the cluster: `ID@HOST:PORT,...`. A bare list still means whichever cluster answers there.
`Address.parseAll` is public, and programs pass its result on as a `List<Address>`. So that list carries the id, and they need no change.

**Not chosen.** Demanding an id would fail every program that follows the released manual. Remembering clusters in a file on the client's machine
would refuse every cluster that is rightly made anew, and would not help a new machine. `address` in `cluster.json` stays a bare list, since scripts split it; `cluster_address` has the id.
`rebuild-managers` ignores the id, since the managers that it mends may have been given another by `--init`.

**Tests.** `OneAddressTest`, and `ClusterTest` on real processes.

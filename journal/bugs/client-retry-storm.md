# A client's retries had no overall bound

**Found by** `scenarios/scale/all-restart.toml`, in which every node loses power at once. At 4,000
nodes the 400 clients were saturated by their own questions, pings and resends.

**Cause.** Each partition in trouble and each link had its own short intervals, which were chosen for
one failed rack. Their sum grew with the size of the failure.

**Fix, for the kind.** One factor, which grows by one for every 150 partitions in trouble, stretches
every such interval of a client, up to 2.5 s. A rack loss stays at full pace: the longest wait at 80
nodes was 718 ms before and after.

With that scenario cut to 120 nodes, 9,000 partitions, 2 clients and 2,000 requests/s (default seed),
one client's pings fell from 853 to 125, but its questions to replicas only from 14,052 to 12,520. The
longest wait stayed at 3.0 s. The guess that most questions were quick repeats was wrong: what remains
is about one a second to each backup of a waiting partition, which is the price of hearing of a
successor at once. It stretches too beyond 3,000 waiting partitions.

# Clocks that were ahead locked writers out

**Found by** exploration, seed 1042342, as a request that was
never answered.

**Cause.** Two of three nodes had their wall clocks an hour ahead for 5 s, with an id window of 1 s. Their
time was the median, so clients issued ids an hour ahead, the partition evicted them, and its horizon
moved there too. Once the clocks were put right, every new id was below the horizon and expired, and would
have for an hour. With the default window, most of a partition's clocks must be ahead for over 5 minutes.

**Fix.** "Expired" now carries the horizon. If a write is known never to have been applied, and a fresh
reading of the cluster's clock did not help, the client issues it again just beyond the horizon. That is
safe for any time of issue. Until real time catches up, such a write costs three rounds. An id that the
caller supplied is never changed, and still expires.

**Kind.** Replicated state that only ever rises, fed by a clock that can come back.

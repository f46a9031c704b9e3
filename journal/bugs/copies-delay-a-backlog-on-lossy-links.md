# Copies delayed a backlog on lossy links

**Found by** `OpenScenariosTest.aBusyClusterOnLossyLinksServesInTimeAfterLosingDisks`, in 2 to 4% of its seeds. Writes waited 15 to 18 s.

**Cause.** We counted the entries on each link, second by second, in 20 failed runs. Few were sent twice. An outage leaves 3.5 MB of writes, and a link that loses 4% carries 250 to 300 KB/s. That takes 12 to 14 s, and three things added to it:

- The link stood idle for the first 3 to 8 s, while stand-ins copied 1 MB each. Lost packets had shrunk each copy's window to one piece for each round trip.
- Third copies were fed, and became members, on links that were full of writes for which callers waited.
- A write whose id had expired was replicated with its body, up to a tenth of all bytes.

**Fix.** An urgent copy has four pieces under way where a round trip takes 20 ms or more. A learner for which nothing waits gets no entries, and does not join, while its link is backed up, for at most 15 s. Logging an expired write without its command was undone, as two tests know such an entry by it.

| | Seeds | Mean of the longest wait that P4 counts | 13 s or more | Over 15 s |
|---|---|---|---|---|
| Before | 240 | 9.5 s | 15% | 5 |
| After | 400 | 8.4 s | 7% | 5 |

The last column is too small to prove a gain.

**Cost.** A third copy can come 15 s later behind a full link. Each urgent copy can queue 128 KB ahead of live writes.

**Tests.** `FullLinkTest` and `EntryTest.aWriteThatItsIdSettlesIsLoggedWithoutItsCommand`.

## Still open

Where only two nodes are up, 3 s of copying and 12 s on one link leave no margin. The scenario's test is marked, and fails if more than 3 of its 40 seeds miss.

| Tried and dropped | Result |
|---|---|
| The primary invites the clients' backlog while a stand-in copies, with a new message | 0.3 s sooner, and as many waits of 13 s. No write can run until the earlier terms' entries are committed, which takes the second machine. |
| No write is refused while the link still carries earlier ones | No gain. |
| A node on a congested link is slower to call itself deaf | No gain. |
| After a recovery, an emptied former is not preferred as the stand-in | No gain. |

Running writes on top of an earlier term's uncommitted entries would use the idle seconds, and is the fix that is left to try. Larger frames would pass the test, but [only in the emulator](../packet-loss.md#what-is-left-is-mostly-overload).

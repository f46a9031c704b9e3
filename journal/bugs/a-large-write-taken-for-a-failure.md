# A large write on a slow link was taken for a failure

**Found by** a tester of replication, on real processes with links of 20 Mbit/s.

**How it showed.** One write of 4 MB took a cluster of three out for over two minutes. At 50 Mbit/s a call that changed 16 MB stopped its partition for 30 s.

**Cause.** Heartbeats share a connection with entries, and a peer counted as heard only at a whole frame. The backups called the primary silent, the primary called them stalled,
the connection was replaced, and the transfer began again. The client had the same mistake: its ping waited behind its upload, so it sent the call again through a relay, on a new connection, and every 3 s.

**Fix.** `Channel` sends long frames between nodes in pieces. A piece is a sign of life, and heartbeats count the pieces received, so both ends see progress (`Congestion`).
A follower's time to answer runs only once the entry can have reached it. A congested link does not vote on the time of day, and its peer does not rejoin until it is steady.
The client gives an upload time while its backlog shrinks, and then up to 4 s for what the kernel holds (`Upload`).
Pieces are made above the transport, so they work alike under TLS, in fault files, in recordings and in the emulator.

**Tests.** `SlowLinksTest`. On real processes the 4 MB write now takes 3.3 s, and a change of 16 MB 11.4 s, with no failover.
Exploration now gives one seed in 40 links of 20 to 100 Mbit/s, and writes of up to 2 MB.

**What failed.**

- An excuse with no limit. One backup behind 4 to 9 Mbit/s was never dropped, and held all its primary's partitions for 25 s. Hence the limits of 3 s and 9 s.
- Pieces for every frame of over 32 KB. That took in frames that are merely full of small messages: a start with 7,600 partitions made 46,747 reconfigurations (`RegistrationTest`), and a return took longer (`ManyPartitionsTest`).
  Both pass now that such frames travel whole. We did not trace how the pieces led to that.
- A least rate for each connection. Sixteen writes of 3 MB that shared one link among four loops made healthy nodes silent.
- For a sole backup, a limit on one heartbeat's delay or on one write's wait. Four writes that were admitted one after another stayed just under it. The limit now counts the whole congestion.

**Costs.** A frame of over 128 KB is copied twice more. A peer that pauses on a congested link is found after 2.1 s, not 0.4 s. One slow backup holds its primary's partitions for 3 to 6 s, where it was 0.9 s.
Partitions that share a link wait behind a large write. A primary whose own link is too slow for its writes keeps its role.

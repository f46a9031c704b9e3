# A stream was never mended from a peer that was behind

**Found by** a tester of release 0.7.

**How it showed.** A block went bad on a stream's last member. A node that had those rows returned, but was too far behind for the log. The keys stayed unreadable.

**Cause.** A peer can mend a run if it has come as far as that run. A shared run did not say how far each of its partitions goes, so the peer had to be as far as the whole store. It also had to be in the partition's latest term, since nothing else showed whose history it had.

**Fix.** From level 4 the row of a partition's request ids names its last entry in that run. The peer says how far its stream has come, and the primary judges that as it does a lone partition's position.

**Cost.** About ten bytes for each partition in a run. Runs from before level 4, and those whose ids are in the hole, keep the stricter rule.

**Tests.** `DamagedStreamsTest.lostRowsComeBackFromAPeerThatWaitsForACopy` and `store/stream-is-never-mended-from-a-peer-that-is-behind`.

# Deadlines that a restart does not begin anew

Deleted bytes must leave within `log_age`, and the log must not end young entries that an archive, a standby or an absent member needs. Up to release 0.7 the periods were timers, so a node that restarted often enough kept the bytes for good.

| Option | Outcome |
|---|---|
| Take all files to be overdue at a start | Built, and deleted. The bytes went in 30 s under rolls every 20 s, but 4 of 4 partitions lost restore points after an absence of 106 s. A node that never ran for 29 minutes still kept the bytes. |
| Date a segment by its entries | Not built. Entries are carried forward and copied with their old dates, a segment may have none, and the stores' files would need another rule. |
| Store the deadline as a wall time | Not built. After a night's outage, or a step of the clock, the log would go within moments of the start, before an archiver or an absent member is back. |
| Store how much of the period has passed | Kept. |

The file is written 90 s after a start (sooner with a short age), four times in a period, and when a round begins and ends. A start adds the time since the last write, but at most a quarter of a period. So short runs add up, and an entry is held for at least three quarters of a period of running time unless there are further outages: 3.6 hours by default.

A deadline alone is not enough. The log spreads its checkpoints over 2.4 hours, so a node that runs for minutes would ask only the first partitions, and carry the others' entries forward. The file therefore says whether the round has ended. A start repeats an unfinished one in the time that is left, or at 10 ms a partition if none is. The stores repeat theirs whole, so a disk store with an age under a day must run for as long as its rewriting takes. Otherwise the hours in its runs clear it within a day.

A directory without the file begins a period, once. Its age is unknown, and to guess it high was the first option's mistake. Earlier releases ignore the files, so they need no feature level.

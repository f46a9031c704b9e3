# An heir took a damaged stand-in's log for complete

**Found by** reading the takeover against R7, not by exploration. `HeirTest` reproduces it: seeds 1, 2
and 3 all broke P1 ("began its term at entry 3, although 4 had been committed").

**Cause.** The last member is down, and an heir fetches the missing entries from the stand-in. That read
is the first since they were written, so it is just when a bad block shows. The stand-in cuts its log
back, withdraws, and tells the managers. The heir opened it again, saw a shorter log with nothing to say
that it had been longer, and asked to be admitted. Only the report reaching the managers first stopped
it. With the stand-in cut off from them, the heir served without two saved writes.

**Kind of fault.** Safety rested on a race between a direct message and one that goes through the
managers. Now the answer to a fence says itself whether the log is damaged, and an heir yields on it. The
partition is unavailable until the last member returns. A member that takes over needs no such check,
as its own log holds every committed write.

**Why exploration missed it.** It needs four faults in order: both backups down, a flipped bit among the
few entries that only the stand-in and the last member hold, that member down, and the stand-in's report
held up.

# A client with a short time-out never found the new primary

**Found by** the independent audit. A primary was cut off from its peers and the managers, but not from the clients. The managers replaced it in 0.4 s,
yet a client with a time-out of 0.6 s failed every call to that partition for the 17 s of the cut. That broke P4. No answer was wrong.

**Cause.** Each step of the search for a primary was timed from the partition's oldest open call: the backups are asked after 200 ms, or after 600 if the primary
answers pings, and a manager after 2 s. A call that timed out took its age with it. So under 200 ms even a silent primary was never left, and under 2 s
neither was one whose backups had no news.

**Fix.** The wait counts from the first call that timed out, until a success or a new route. The search goes on for 5 s even with no call open, so that a rare
caller loses one call and not all. A time-out through a relay moves on to the next backup. Asking everyone at each time-out would need no state,
but would send a rack's failure to the managers as a herd. `ShortTimeoutTest` has the cases: 11 of its 14 failed before.

**Why exploration missed it.** Its clients never give up, so that every wait is measured whole.

**Kind.** Knowledge about a peer that was kept in a request, and lost with it.

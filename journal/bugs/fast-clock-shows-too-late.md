# A fast clock hid a resend at the head of a backlog

**Found by** one run of `callers/lettuce-reorders-with-a-fast-clock` on busy cores, which stored 5 of 12,084 writes out of order. That run was not traced. A story shows a cause that fits it.

**Cause.** A write was judged as it came. After a slow reconnect the first ids are so old that they show no lead, and only the end of the backlog does.

**Fix.** It is judged when it starts. A connection's first write on a key goes alone, so by then the gateway has read on.

**Left.** If no id shows the lead by then, the same bytes come from threads with a right clock that share the connection.

**Test.** `WriteOrderTest.norOneWhoseLeadShowsOnlyAtTheEndOfItsBacklog`.

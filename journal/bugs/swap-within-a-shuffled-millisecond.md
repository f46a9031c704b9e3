# Lettuce still swapped writes in silence after a long outage

**Found by** four senders through two outages of 65 s, with a gateway that logged each id. Six of 213,299 writes were stored out of order.

**Wrong guess.** That they had been overtaken on another connection. The five that we followed came on the same connection as the write that passed them, and from the same millisecond.

**Cause.** The gateway had not yet seen that their maker counts. It learned that only from ids of one millisecond that came one right after the other, which a shuffle prevents.

**Fix.** `IdRanks` also compares an id with the latest one so far. And counts that stay low in several milliseconds show a counter that begins at zero.

**Tests.** Two in `IdRanksTest`. One more run of those senders stored 294,967 writes, all in order.

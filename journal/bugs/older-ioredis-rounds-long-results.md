# An older ioredis rounded long results

**Found by** a tester, with ioredis 5.7.0, which got 1234567890123457000 for 1234567890123456789.

**Cause.** The gateway sends such numbers as text only to libraries that round, and knew them by their names. ioredis gives its name only from 5.8 on.

**Fix.** A client without a name that opens with `INFO`, as ioredis does, counts too. Text for every nameless client would change the replies of programs that are right.

**Cost.** Any other nameless client that opens so gets text for numbers beyond 2^53.

**Tests.** `RepliesTest` and `callers/older-ioredis-rounds-long-results`.

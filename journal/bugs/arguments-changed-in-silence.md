# Text arguments and large numbers were changed in silence

**Found by** testers of the gateway. A UUID that lacked a digit was padded, and `1e39` became an infinite float. JavaScript libraries rounded a large `long`. By reading, `10d` passed for 10, and a map could have the keys `1` and `01`.

**Cause.** The JDK's parsers are lenient, and those libraries read every integer into a double.

**Fix.** Such arguments are refused. A connection that names itself as ioredis or node-redis gets a number beyond 2^53 as text.

**Test.** `ScalarsTest` and `RepliesTest`.

# A swap of two ids of one millisecond passed in silence

**Found by** a test with real ioredis that was meant to show the opposite. The library dropped B of a pipeline and resent C. The program's repeat of B then ran behind C.

**Cause.** The ids came from `uuid.v7()`, as the manual suggests. Its counter lies behind the first 12 bits, and `IdRanks` needed some 20 rising pairs to believe in it.

**Fix.** Such a counter begins at random in each millisecond. So one pair that shares its first 24 bits is enough, unless those begin with zeros or other milliseconds begin alike.

**Cost.** Random ids behind a constant prefix can get a false refusal, until the connection has carried ids of two milliseconds.

**Tests.** `GatewayRestartTest.thatLooksLikeARightProgramAndARepeatOfTheDroppedWriteIsRefused`, which was seen to fail, and `IdRanksTest`.

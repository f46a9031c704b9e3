# XREAD left keys out beside slow readers

**Found by** a tester, on real processes. While other clients were slow to take their replies, a read of 40 keys gave 17 to 37 of them, with no error.

**Cause.** It replied with what it had as soon as the first half of the room for results was full, which plain reads can fill.

**Fix.** It may use three quarters. Beyond that, a read without `BLOCK` that is not complete is refused.

**Cost.** Such a read gets an error on a crowded gateway, where a loop used to get a part.

**Tests.** `XreadTest.aReadThatLacksRoomLeavesNoKeyOutInSilence` and `callers/xread-omits-keys-beside-slow-readers`.

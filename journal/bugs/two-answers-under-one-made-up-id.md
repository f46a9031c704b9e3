# A restore's step gave two answers under one made-up id

**Found by** `MovingDataTest`, seed 17, which reported P3: "a repeat was applied twice".

**Cause.** A system command has no request id, but its write carries a random one, which `Primaries` kept for every attempt. A step of a restore that had already been taken was logged twice, around a failover. Neither entry changed a row, and each answered with the partition's position at that time, 11 and then 13. Such an entry loses its command, so the checker took it for a client's write with two results. Nothing was applied twice.

**Fix.** Each attempt is a write of its own, as it already was for a switch's transitions and for the same reason. That special case is gone, and the checker is unchanged.

**Test.** That seed failed before. The fix draws other random numbers, so the seed may no longer meet the case.

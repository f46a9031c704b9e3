# An overload seems to be over while a new primary has its calls

**Found by** exploration: seed 3100038299, with one hot key, 16 clients and a restart. Latency was normal only after 14 s. It did not fail before [shares](../shares.md).

**Cause.** For 200 ms of the failover no call was held back in a client, which ends an overload. The load had fallen by the time that the backlog showed again, so it never grew, and was worked off.

**Fix.** A long wait of a call that was made during an overload brings that overload back. Six seeds then settled in 0.67 s or less.

**Test.** `OverloadScenariosTest.aDrawnOverloadEndsWithItsLoad`.

# A node that started nine times without managers lost its proof

**Found by** a tester, on real processes. All were killed, and one node started ten times before the managers were back. Its partitions then waited for `recover`, though no machine had rebooted.

**Cause.** A proof named the last eight boots, and the managers ask for the last that registered.

**Fix.** A boot that hears of its registration puts itself first in its proof, and the first is never pushed out. The format stays. Any part of a true chain is safe, since the managers only look a boot up in it.

**What is left.** A boot that registers and is killed before it hears so is still pushed out by eight more starts without managers. The partitions then wait, and lose nothing.

**Test.** `ProofsTest.theLastBootThatRegisteredOutlastsACrashLoop`, and `checks/bugs/stalls/restarts-without-managers-need-an-operator`. `killsAreProvenInAChainOfEight…` now expects the first boot and the last seven.

**Cost.** One more number in the record of a clean stop.

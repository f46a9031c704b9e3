# The first node to report a shared overload shed its primaries

**Found by** `SaturationTest.nothingMovesWhenAllAreEquallySaturated`, when a stored configuration grew by one byte. Run over 30 seeds, the build before failed it in 9.

**Cause.** When the load rises everywhere, one node says first that it is saturated. The last reports of three of its five peers were still calm, so they seemed to do better.

**Fix.** For the first 0.5 s of a node's saturation, three quarters of its peers must do better, and not only half.

**Not fixed.** One of the 30 seeds still moves roles, which costs handovers and no answer.

**Cost.** A slow node among peers of which several are behind is relieved 0.5 s later.

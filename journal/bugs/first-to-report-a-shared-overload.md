# The first node to report a shared overload shed its primaries

**Found by** `SaturationTest.nothingMovesWhenAllAreEquallySaturated`, when a stored configuration grew by one byte. Run over 30 seeds, the build before failed it in 9.

**Cause.** When the load rises everywhere, one node says first that it is saturated. The last reports of three of its five peers were still calm, so they seemed to do better.

**Fix.** For the first 0.5 s of a node's saturation, all of its peers must do better, and not only half. None of 200 seeds moves a role.

**Tried first.** Three quarters of them, which 6 of 200 seeds still failed: often only one peer has yet said that it is behind.

**Cost.** A slow node among peers of which one is behind or gone is relieved 0.5 s later.

# The offer to go on alone ended with a cut's penalty

**Found by** exploration, on 8430bd27 and later. A primary is cut from all other nodes, while one more machine never finishes starting. Writes waited 15.5 s, in 110 of 200 timings.

**Cause.** The managers put the primary's proposal off for 4 s, for the machine that was starting. Meanwhile the cut's penalty ran out, so they took the dismissed member back and withdrew the offer. A new complaint took another 1.6 s.

**Fix.** While the offer stands, a member that the surveys show to be out of reach stays dismissed. None of 100 timings fails now.

**Test.** `OpenScenariosTest.anOfferToGoOnAloneOutlastsTheCutsPenalty`.

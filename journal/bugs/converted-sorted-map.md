# A conversion turned a sorted map into a linked one

**Found by** a tester, on real processes. The service then named the wrong least key.

**Cause.** The check compared orders, not kinds.

**Fix.** The conversion stops for consent.

**Test.** `ReplayTest`.

**Cost.** The partition waits for mended code or `resume --yes`.

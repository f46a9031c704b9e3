# The history check could not decide keys with hundreds of unknown writes

**Found by** seeds 61315293, 61218203 and 61023097 on 6434e623. None of them lost a write.

**Cause.** One key had 162 to 668 writes of unknown outcome that had taken effect. The emulator's hint moved only the start of such a write, so each could still come at any later time. It also gave hints for dropped calls, which change nothing.

**Fix.** With hints, an unknown write gets the hinted moment and the answer that the model gives there. Its caller saw no answer, so this only narrows the search, and a wrong hint still cannot make a history pass.
All three seeds find an order on 6434e623 with only this change.

**Tests.** `HintsTest.aKeyWithHundredsOfUnknownWritesIsDecidedByItsHints`, and `noHintExplainsALostWrite` for the other direction.

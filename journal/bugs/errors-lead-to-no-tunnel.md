# Only silence led a relay to the next way

**Found by** two testers of release 0.7 (`history/calls-take-no-tunnel-around-a-cut-that-reports-errors`, `history/calls-take-no-tunnel-while-the-first-manager-is-down` and `clients/dead-first-manager-blocks-the-detour`).

**How it showed.** Calls waited until a cut was mended, if it reported errors or the first manager was down.

**Cause.** `Relay` took a refusal for a dead primary, and began again at the direct way.

**Fix.** Any way that ends before a greeting leads to the next. A round of the managers begins at most every 1.5 s for each primary.

**Cost.** While clients ask a node to relay to a dead primary, it dials each manager that often. No call is sent there before the primary has greeted.

**Test.** `RelayTest.aTunnelIsFoundThoughTheFirstManagerIsDown`.

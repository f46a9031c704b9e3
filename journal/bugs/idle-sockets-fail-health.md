# Idle sockets failed the liveness probe

**Found by** a tester, on real processes.

**How it showed.** Ten of ten probes failed beside 600 idle sockets.

**Cause.** The newest connection was closed.

**Fix.** The oldest of the host with the most is closed.

**Tests.** `WebGuardsTest`. The script is `idle-sockets-fail-health` in `checks/bugs`.

# Removed keys still wrote

**Found by** a tester, on real processes.

**How it showed.** They wrote 20 s after their removal.

**Cause.** A handshake went by the authorities of the time when TCP connected, and HTTP was never reviewed.

**Fix.** `TlsGate`, on every listener.

**Tests.** `WebGuardsTest`. The script is `removed-authority-still-writes` in `checks/bugs`.

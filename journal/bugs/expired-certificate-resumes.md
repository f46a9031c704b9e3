# An expired certificate resumed sessions

**Found by** a tester, on real processes.

**How it showed.** It opened four kinds of connection.

**Cause.** TLS checks nothing when it resumes.

**Fix.** `TlsGate` judges every handshake at its end.

**Tests.** `WebGuardsTest`. The script is `expired-certificate-resumes` in `checks/bugs`.

# A stored write was called refused

**Found by** a tester, on real processes.

**How it showed.** Its repeat under the same id got `REFUSED` while the nodes were down.

**Cause.** The outcome spoke of one call's attempts.

**Fix.** Every failure under a given id is `UNKNOWN`. The script's first rerun, in a network of its own, was inconclusive.

**Tests.** `CallersTest`. The script is `retry-refused-after-it-ran` in `checks/bugs`.

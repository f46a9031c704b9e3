# A feed with a time-out dropped batches

**Found by** a tester, on real processes.

**How it showed.** A loop lost 33 of 200 events.

**Cause.** A completed future counted as taken.

**Fix.** `Handout` notes whether the last wait missed. Refusing a second `next()` would have broken programs that follow the manual.

**Tests.** `CallersTest`. The script is `feed-with-a-time-out-drops-batches` in `checks/bugs`.

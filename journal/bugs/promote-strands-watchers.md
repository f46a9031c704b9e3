# A switch stranded watchers

**Found by** a tester, on real processes.

**How it showed.** They got no event and no error.

**Cause.** `Audience` looked for the seal only among the primary's own entries, and a seal has a caller.

**Fix.** It looks at callers' entries too.

**Tests.** `CallersTest`. The script is `promote-strands-watchers` in `checks/bugs`.

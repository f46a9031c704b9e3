# A deposed leader raised an alarm

Seed 12615 (`regressions/deposed-leader-raises-an-alarm.toml`).

A leader that did not yet know it was deposed saw a node holding its successor's version, took that
for lost memory, and logged an alarm. Its batch never committed, so no state was harmed, but an
operator would have been told of something that had not happened.

**Kind of fault:** decisions were logged when made. They are now logged when committed.

# `status` named no command, or the wrong one, and a refusal printed no JSON

**Found by** testers of the operators' commands.

- With every manager blank, each answered only that it did not lead. They now say that none is in a cluster, and name `rebuild-managers`. A new cluster that waits for its nodes names it too.
- After a rebuild was broken off, the old leader showed the nodes that refused it as down. It now says that they refuse it.
- A command that failed under `--json` printed only to standard error. Its last line is now `{"ok":false,"error":...}`.

**Test.** `RebuildTroublesTest.statusNamesTheCommand...`, and `MistakesTest.aRefusalEndsInJsonIfThatIsAskedFor`.

# Bad usage printed no JSON, although `--json` was given

**Found by** a tester of operators' commands, for refused commands. An unknown or missing option, an undecodable argument and `call`'s bad input were left after that was mended.

**Cause.** Those end before the command runs, or before `call` has an outcome to print.

**Fix.** They print the same `{"ok":false,"error":...}` as every other refusal.

**Test.** `MistakesTest.soDoesBadUsage`.

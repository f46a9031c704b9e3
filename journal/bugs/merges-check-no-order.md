# Merges trusted the order of their rows

**Found by** reading the code.

**How it showed.** Only with a run that a test built out of order, which a merge passed on. No way was found in which the store makes one, or miscounts the holds on a file.

**Cause.** Imports checked the order, but flushes and merges did not. Nothing checked the counts by which files are deleted.

**Fix.** A merge that meets disorder reports damage and keeps its inputs. The catalog stops the node before it deletes a listed file, and when a count goes below zero.

**Tests.** `DamageTest.aRunThatIsOutOfOrderIsNotMerged`, which fails without the fix.

**Cost.** One comparison for each row that is written.

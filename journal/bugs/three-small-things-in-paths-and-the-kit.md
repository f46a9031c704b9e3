# Three small finds in paths and in the test kit

| Found by | How it showed | Cause and fix | Test |
|---|---|---|---|
| A tester of the operator's tools | A node could not load its jar if a folder of `--dir` ended in `!`. It was a regression from running services from a copy. | A jar's URL is cut at the first `!/`. The mark is now escaped. | `KeptVersionsTest` |
| A tester of the test kit | `sim` passed a heap service that stored `new GregorianCalendar()`'s hour. | That constructor was not turned to the shifted clock. Now it is. | `RealClockTest` |
| The same | `check` refused a history in which a map's key had over 50,000 characters. | Jackson's limit on names, which is lifted for histories. | `HistoryFileTest`, which fails with the limit back |

**Left as it is.** The kit blames a heap service whose exception's message holds an object's identity hash. Its replicas do give different answers to a retry, though real nodes raise no alarm for a message.

# `failed` and `for-each` held whole partitions' listings on the heap

**Found by** reading. `commands/many-failed-calls-end-the-command` then ended `failed --retry`, with a heap of 64 MB, on 1,500 timers of 60 KB.

**Cause.** `failed` sorted all calls of 16 partitions at once on the heap. `for-each` did so with keys, and then held those of 32.

**Fix.** Both sort through a scratch file (`SortedPile`), and `for-each` reads its keys a page at a time (`KeyLists`).

**Tests.** That script, and `SortedPileTest`.

**Cost.** They need room in the temporary directory. `failed --put-off` lists by key, and not by the next try. `for-each` still holds the keys that were erased while it ran.

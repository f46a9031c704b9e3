# `null` for optional bytes was stored as data

**Found by** a tester of the clients. `call` read it as the Base64 of three bytes, and refused it for an optional enum, though the manual says that it means absent.

**Cause.** Bytes and constants were passed on as text before the word was looked for.

**Fix.** Both now follow the manual. A string does not: a message that says "null" must stay one, and released programs rely on that. The manual now says so.

**Test.** `BindingTest.nullLeavesOutOptionalBytesAndConstants`, which fails with either half of the fix undone.

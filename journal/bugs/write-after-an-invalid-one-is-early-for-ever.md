# The write behind an `@Internal` one got `EARLY` for ever

**Found by** a tester of the work after release 0.7. A sender that sent both again, as told, went round without end (`callers/write-after-an-internal-one-is-early-for-ever`).

**Cause.** No partition hears of a write that the gateway turns down.

**Fix.** A connection remembers its latest 1,024 ids that got `ERR` for their method or their order. A write that names one gets `ERR` too. A command that cannot be parsed is not noted, so the manual also says what to do after `ERR`.

**Cost.** One test of an empty set for each write.

**Test.** `InvalidWritesTest`.

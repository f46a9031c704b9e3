# A rising load divided young streams

**Seen** on 18 real nodes with `regroup`, as over 4,000 reconfigurations in the preload and again in the final check. Those were not traced there, but the emulator shows a cause that fits both. No release regroups.

**Cause.** A stream's requests were averaged since it last moved or began, over at least 2 s, and the fleet's over 10 s. When the load rose, a young stream showed only the new rate, and the fleet mostly the old. So it seemed to have over twice its share, and was divided. Its children were young too. Later they merged again.

**Fix.** `Shares` holds a stream's requests against the whole fleet's of the same time.

**Test.** `RegroupingTest.aLoadThatRisesEverywhereDividesNothing`, in which one of six equal streams was cut into four.

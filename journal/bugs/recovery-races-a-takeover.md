# A recovery that races a takeover names a floor that is gone

**Found by** exploration. Seed 1200006903 breaks P4 in partition 5.

**Cause.** `recover` is confirmed just as a learner begins to take the partition over. The managers ask what each node holds, and the learner answers that its log
ends at entry 392. While they wait for a silent node, it finishes the takeover, and replaces that uncommitted entry with the opening of its term.
Half a second later the recovery makes the replaced entry the floor. No log contains it, so every takeover is stuck.

**Effect.** The partition has no primary. No checker saw a loss. A second `recover` should name a floor that exists, but that was not tried.

**Fix.** A recovery rests only on answers that no primary can have outdated. If the partition had a live primary or a new term while its nodes were asked,
the managers end the term, appoint nobody, and ask again. Each node gets that configuration before the question, so it refuses every older term by the time it answers.
The second answers must meet the dry run like the first. This happens only where the partition would have been forced before, and takes another 0.5 s.

**Options.** Refusing whenever the term has changed was the first idea, and is wrong twice. The takeover in this seed began before the question and kept its term.
And the managers try one primary after another in a stuck partition, so its recovery would often be refused. Asking again without ending the term only
shortens the race to the time of a commit.

**Under doubted managers.** Managers that [may be old images](../../docs/managers.md#managers-that-may-be-old-images) must not end the term of a partition whose nodes they have not heard. They only ask again, which left a race of half a second: the story stranded the partition at two of five timings. So a recovered partition may also begin on a log that ends in a later term than the kept entry (`Config.isFloorMetBy`). Only a completed takeover makes such a log, and it cuts nothing committed.

**Test.** `RecoverBesideATakeoverTest`. The seed stopped meeting the bug before it was fixed.

# A recovery that races a takeover names a floor that is gone

**Found by** exploration. Seed 1200006903 breaks P4 in partition 5.

**Cause.** `recover` is confirmed just as a learner begins to take the partition over. The managers ask what each node holds, and the learner answers that its log
ends at entry 392. While they wait for a silent node, it finishes the takeover, and replaces that uncommitted entry with the opening of its term.
Half a second later the recovery makes the replaced entry the floor. No log contains it, so every takeover is stuck.

**Effect.** The partition has no primary. No checker saw a loss. A second `recover` should name a floor that exists, but that was not tried.

**Not fixed.** The recovery should be refused if a term has opened since the answers were given.

**Test.** `OpenSeedsTest.aRecoveryThatRacesATakeoverEndsWithAPrimary` is expected to fail.

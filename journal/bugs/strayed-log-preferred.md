# The log of an old image was taken for the better one

**Found by** exploration. `WitnessTest.aWitnessThatReturnsBeforeAnythingIsServedLosesNothing` tells the story. An acknowledged write was lost, although the
replica that had saved it was back before any client had been served without it.

**Cause.** A primary's disk was rolled back with its only witness away, so the managers trusted it. It logged the entry that opens a term, but with `min_copies = 2`
could commit nothing. The witness returned, its mark exposed the rollback, and it was made the heir. The exposed node became its stand-in, and there the rule
for the best log chose wrongly: the opening entry had the highest term, so the heir cut off its own committed entries to adopt it.

**The kind.** "The highest term wins" assumes that whoever opened that term had every commit. That is just what an exposed disk has been shown to lack.

| Option | Outcome |
|---|---|
| Ignore every log that the managers call lost | Not built. It is those logs that [mend members which were all rolled back](witnesses-never-asked.md). |
| Ignore it if it has left this log and has seen no commit since | Chosen. Nothing on that branch is known to be committed. The same goes for a stand-in that is still pending. |

**The checker excused it.** Its leave for one loss, given when the old image was trusted, outlived the exposure. It now ends there.

**Our fix lost a write.** It heard a pending stand-in only when it would hear a learner: while every member's disk is in doubt. In seed 42078383
(`regressions/heir-mended-by-a-former.toml`), one in 200,000, an heir had been rolled back by one write and the last member's disk was wiped. Another former had that write, but was attached only
when the heir was admitted, and the admission ended the doubt. Now a pending stand-in is always heard, and an heir's doubt lasts until it leads, which covers a former that
returns as a learner too. The learners' 0.5 s start again at the admission; that was found by reading and has no guard.
Only the seed guards this: our story for it in `WitnessTest` attaches the former earlier, and passed before the fix.

**What remains.** The doubt ends with the term, so an heir that is admitted, deposed and appointed again before it has led does not ask its learners. That was seen by reading,
and needs a rollback that no witness saw. The replica should hold the doubt.

If the old image has committed on its branch, that is the [loss that nobody could detect](undetectable-losses.md) in time.

**It can no longer occur** under the [one rule for witnesses](../one-rule-for-witnesses.md). An old image opens no term while a witness is away, so it has no later term to be preferred for (`WitnessTest.noWriteOffLetsAnOldImageGoOn`, also with `min_copies = 2`). The doubt is in the configuration, and does not end with a term.

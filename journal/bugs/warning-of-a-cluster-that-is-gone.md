# The warning about an old cluster never ended if that was gone

**Found by** a tester. After a region's loss and `promote --force`, `status` warned for good, and every later successor took the warning on.

**Cause.** Only the old cluster's answer ended the duty to stop it. Silence cannot, since a cluster that is cut off looks the same.

**Fix.** The operator says so, with `promote --forget`. It uses the two changes that the answer would have caused, so no format is new. Its question whether a cluster runs compares the id. The same question of `--force` did not, so a new cluster on a rival's machines would have barred that.

**Test.** `StandbyTest.anOldClusterThatIsGoneForGoodCanBeForgotten`.

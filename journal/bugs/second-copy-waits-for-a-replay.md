# A partition waited for a second copy that it had

**Found by** the fleet of 48 real nodes, where writes waited 8.5 and 23 s, and then by `scenarios/waits/rack-then-zone.toml`, which broke the promised 15 s.

**Cause.** A learner counted as a copy only once it had applied its log, and a node that was set aside was not fed. After the 8 s, the backlog could make the last member fall silent.

**Fix.** [Both are a second copy at once](../a-second-copy-at-hand.md), from feature level 4. Below that level the wait stays.

**Tests.** `SlowMachineTest.oneThatIsBackButFarBehindWithApplyingIsASecondCopy` and `itIsTheSecondCopyWhileAnotherWouldTakeLong`.

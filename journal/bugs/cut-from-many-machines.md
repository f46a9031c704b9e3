# A last member that is cut from many machines does not go on in time

**Found by** exploration, once the check of P4 counted a machine that the primary cannot reach as absent. **It is not fixed.**

**How it showed.** On `d25bd863`, in seed 940017231, a node that was cut from eight others went on alone after 17 s. On `014d4fa8`, in seed 950007391, a read waited 71 s.
The first is a regression: 6434e623 passes that scenario with four seeds of four, and this build with none. Which of the changes to cuts and stand-ins caused it is not known.
They stay, since the waits that they ended were longer and took fewer faults.

**Cause,** from those two traces. Going on alone needs a lasting cut to every other machine at once. Stand-ins are tried about one a second, so with many machines
that takes too long, or the first cuts are forgotten before the last is known.

**Left to try.** Count a primary that has failed with several different stand-ins in a row as cut from all.

**Not traced.** The other seeds that fail P4 on healthy hardware: 950001681, 950005158, 950006263, 950016789, 950018548, 950018969, 950021744 and five more on `014d4fa8`.
Most of those named have a lasting cut. Seed 950045011 goes on alone beside a second machine.

**Tests,** expected to fail: `OpenScenariosTest.aLastMemberThatNoNodeHearsGoesOnInTime` and `GoingAloneTest.theLastMemberGoesOnInTimeThoughItIsCutFromManyMachines`.

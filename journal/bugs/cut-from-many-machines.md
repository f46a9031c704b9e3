# A last member that is cut from many machines does not go on in time

**Found by** exploration, once the check of P4 counted a machine that the primary cannot reach as absent. **It is not fixed.**

**How it showed.** On `d25bd863`, in seed 940017231, a node that was cut from eight others went on alone after 17 s. On `014d4fa8`, in seed 950007391, a read waited 71 s.
The last release waits through such a cut without end.

**Cause,** from those two traces. Going on alone needs a lasting cut to every other machine at once. Stand-ins are tried about one a second, so with many machines
that takes too long, or the first cuts are forgotten before the last is known.

**Left to try.** Count a primary that has failed with several different stand-ins in a row as cut from all.

**Not traced.** The other seeds that fail P4 on healthy hardware: 940017959 and 940018930 on the first of those commits, and 950001681, 950005158, 950006263, 950016789,
950018548, 950018969 and 950021744 on the second. Most have a lasting cut. Seed 940003239 goes on alone beside a second machine.

**Test,** expected to fail: `GoingAloneTest.theLastMemberGoesOnInTimeThoughItIsCutFromManyMachines`.

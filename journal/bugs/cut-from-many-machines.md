# A last member that was cut from many machines did not go on in time

**Found by** exploration, once the check of P4 counted a machine that the primary cannot reach as absent.

**How it showed.** On `d25bd863`, in seed 940017231, a node that was cut from eight others went on alone after 17 s, which 6434e623 did in time. On `014d4fa8` a read waited 71 s in seed 950007391,
and seeds 950005158, 950016789, 950018548, 950018969 and 950021744 had the same fault: a last member cut from six or eight other nodes.

**Cause.** Going on alone needed a lasting cut to every other machine at once. The only test of a link was to name its far end as a stand-in, about one a second, so the first cuts were forgotten before the last was known.

**Fix.** The managers ask the primary to [survey](../surveys.md) the machines, all at once.

**Cost.** A primary that lacks a second machine for over 1 s makes up to 16 connections a second, and up to 1,024 dials while nobody answers.

**Tests.** `GoingAloneTest.theLastMemberGoesOnInTimeThoughItIsCutFromManyMachines`, on 12 and 100 nodes, `theOnlyOneOfManyMachinesThatItReachesStandsIn`, and `OpenScenariosTest.aLastMemberThatNoNodeHearsGoesOnInTime`.

# Two nodes cut apart beside a hung disk go on late

Found by seed 940018930 (P4). All three nodes restart, one disk hangs, and the other two nodes are cut apart. The primary changes until 11.6 s; going alone is offered at 15.9 s and taken at 23.6 s, for a write that could be served from 8.4 s. Probably the cause behind the open test in `HungDiskTest`: the wait for a second machine starts only when the last primary leads.

Test: `OpenScenariosTest.twoNodesCutApartBesideAHungDiskGoOnInTime`.

Open: no fix was tried, for lack of time. The scenarios are not shrunk. 6434e623 passes this seed, and both builds pass the scenario with two others.

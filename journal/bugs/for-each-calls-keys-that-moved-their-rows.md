# `for-each` brought back erased keys that had moved their rows

**Found by** a tester, on real processes: 118 of 200 erased keys had rows again.

**Cause.** A key whose listed group was empty was listed again, and then called without a look.

**Fix.** That call looks too, at the group of the new listing, and its doubts lead to a further one. After eight looks a key is called anyway, since one that moves its rows all the time would keep the command from ending.

**Tests.** `KeyJobTest.norIsOneThatIsErasedAfterThatListing`, and `checks/bugs/commands/for-each-brings-back-keys-that-moved-their-rows`.

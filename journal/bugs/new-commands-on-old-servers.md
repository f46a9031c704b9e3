# New commands gave misleading errors on servers of e2c9c0e7

**Found by** a tester, on real processes. `accept-clocks` said that no manager answers, and `failed --put-off` that it is no step of a restore.

**Cause.** Both sent a request of feature level 2 without a look at the level.

**Fix.** They ask first, and name the level. So `failed --put-off` is now refused throughout an upgrade.

The tester also saw that `cluster restart` takes the nodes first, while the changelog asks for the managers first. Either order is safe, and on several machines no default could give that order. The released default stays, and the manual's steps now name the managers first.

**Test.** `upgrades/new-commands-blame-old-servers`.

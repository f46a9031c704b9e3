# A new member was rolled back to nothing, and trusted

**Open.** Found by exploration on `4a2cd0b`, as the one failure in 100,000 seeds. It fails on `ec87bf4` too.

```sh
bin/understudy sim journal/bugs/open/new-member-rolled-back.toml --seed 45062499 --partition 5 --trace trace.txt
```

**What happens,** with two replicas and one manager. A drain moves partition 5 from node 4 to node 0, and node 4 deletes its copy. Every process is killed 0.2 s later.
Node 0's disk is rolled back to before it held the partition, and the other member, node 2, loses power as the rest start again. After 5 s the manager trusts node 0,
which leads with an empty log. **Eight acknowledged writes are lost.**

**Not yet known:** why the checker's [excuse](../../../docs/emulator.md#the-one-excuse) does not apply. The run looks like the rollback that no witness saw, which the promises exclude.
Either a witness did hold a mark and was not heard, or the excuse is narrower than the promise. The checker has not been changed.

**A way to prevent it in either case.** A member is admitted only with a log through the commit point, so an empty log under a member's name is itself proof of a rollback.
The managers could keep that point with the admission, as a mark.

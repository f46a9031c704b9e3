# A difference filled the disk, and the node did not return

**Found by** a tester of release 0.7. A state of 160 MB filled 1,000 MB.

**Causes.** The offer counts the sender's stored bytes, and the receiver wrote the rows plain. The spool held them once more, was counted nowhere, and outlived a failed attempt, so no later one found room. And the copy became one piece, which no merge could rewrite on a full disk. Snapshots that go as rows had all three faults too.

**Fix.**

- `ImportFiles` compresses and cuts a copy of rows as a merge would.
- An offer is only an estimate: the receiver may have the memory store, or a larger cache. So a copy that outgrows it goes on only while half of the reserve is free. The next attempt must find room for what the last one took.
- The spool takes only room that is spare beside all admitted copies and twice the reserve. It goes when a copy finds no room.
- If a difference finds no room, the next attempt asks for the whole state, and the other way round.

**Not chosen.** To offer plain bytes. The receiver admits a copy before it knows whether files or rows will come, so a well compressed state would be refused by a disk that has room for it. No message or format has changed.

**Cost.** The receiver's bulk worker compresses. On a disk without spare room, a broken copy of rows begins anew.

**Tests.** `RowCopyTest`; in `CopiesTest`, the two of a spool's room, `aCopyThatOutgrowsItsOfferAndTheDiskStopsOnceAndWaitsForRoom` and `theWholeStateComesIfADifferenceFindsNoRoom`; `checks/bugs/store/difference-fills-the-disk-and-the-node-never-returns`.

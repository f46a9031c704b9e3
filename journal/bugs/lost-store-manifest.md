# One flipped bit kept a node from ever starting

Found by `DamageTest`, once it flipped bits in every file of a RocksDB store and not only in the rows of a table. Nine
of 240 flips left the node unable to start, and none gave a wrong answer.

All nine were in `CURRENT`, which has no checksum and names the manifest. A wrong name is "no such file", an I/O error
and not corruption, so the node stopped as it does on a failing disk, at every start. With `CURRENT` missing, RocksDB
would take the directory for a new store.

The store now checks that `CURRENT` names a file, and is otherwise set aside like any other damaged one.

A missing table did the same, and the test for it had passed because its store had one table. RocksDB opens only a few at the start. With 40, the first read of the
missing one was tried for a minute, as on a failing disk, and then stopped the node, at every start. The store now looks for each table when it opens. Emptied, halved
and zeroed tables were already reported as damage.

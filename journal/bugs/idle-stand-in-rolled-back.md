# An heir took over from a stand-in that had been rolled back

Seed 4421 (`regressions/idle-stand-in-rolled-back.toml`), found as a breach of P2. Acknowledged
writes were lost.

An idle node was named stand-in, logged writes for 100 ms, and came back with a disk image from
seconds earlier. The last member, its only witness, died at the same time. The managers' mark was
from when the node was idle, so it matched the image. After 5 s an heir was appointed, found the
stand-in's log empty, and went on from its own.

**Kind of fault:** a restarted node was trusted for something that its registration showed it did
not have. A stand-in that registers without a log for the partition is now lost, and the partition
waits for its last member.

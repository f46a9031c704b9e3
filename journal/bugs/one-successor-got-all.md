# One successor got all of a deposed primary's streams

**Seen** on three real nodes under noise. After a pause of 153 ms, all 16 streams of one node went to the one that was losing a third of its time, and writes waited 1.8 s. No release deposes.

**Cause.** The managers chose each stream's successor by who leads least, but told the placement of their choices only after the whole request.

**Fix.** `Depositions` tells it after each choice.

**Test.** `LatePrimaryTest`, where one of two backups got all eight streams.

# A few bytes of a configuration decoded to megabytes

**Found by** `WireFuzzTest`, once two new messages had shifted its samples. No release had it.

**Cause.** A stream's equal runs of partitions are written once, and the decoder made an object for each. Six bytes could stand for five million.

**Fix.** They stay one in memory too (`Strides`). That also makes the search for a partition in a gathered stream a division.

**Test.** `WireFuzzTest`, and `RegroupingFormatsTest` for the sizes.

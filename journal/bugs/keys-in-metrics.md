# Users' keys were labels of a metric

**Found by** a reading of the manual.

**Showed as** hot keys in the output of `/metrics`.

**Cause.** The label was meant to help operators, but metrics are stored for long and seen by many.

**Fix.** The metric names the partition, and `status` the key.

**Tests.** `ClusterTest`, which used to ask for the label.

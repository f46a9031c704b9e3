# The P4 check counted from a fault's planned end

Seeds 3020820 and 3082549 (`regressions/late-planned-stop-*.toml`). **The fault was in the checker.**

A node that is asked to stop while no manager leads serves on for 10 s before it gives up. In seed 3020820 the
scenario's restart "ended" at 8.0 s, but both members really stopped at 14.5 s and started at 18.0 s. The checker
wanted service at 23.0 s, which was 5 s after any replica could be reached, and a restarted log
with a witness missing is trusted only after 5 s.

Shortening either wait would have passed these seeds, and made a planned stop or a rollback less safe. The real stop and
start now count as faults, and a new check fails any healthy process that takes over 12 s to stop.

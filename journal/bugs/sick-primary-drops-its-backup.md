# A sick primary dropped its backup, which then became its heir

Seed 24003, found as a breach of P2. Acknowledged
writes were lost.

Both members restarted, the backup on an image newer than its last mark. The primary's disk then hung.
Though already judged down, it asked to drop the backup, and the managers agreed. That left the hung
disk as the last member, and made the backup an heir, whose log is taken to be complete. It led.

**Kind of fault:** the managers took a primary's word without asking about the primary, and forgot why
a member had been dropped. A primary that is down can no longer drop anyone, and a restarted member
that its primary gives up on is no heir. Marks are also stored four times a second now.

This seed still ends in the one case that cannot be detected: nobody reachable saw what the image
lacks, and after 5 s the partition goes on from it.

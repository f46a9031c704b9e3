# A late report of damage condemned an intact member

Seed 11003212, a breach of P4 with no disk fault.

A former member was named stand-in and told to start afresh. Having no state, it reported that the old copy
which the managers counted on was gone. The report was held up while the node copied the state and was admitted.
When it arrived, the managers marked the new member lost, and the next failure left nobody to lead.

**Kind of fault:** a message to the managers raced with one that goes through the primary. A replica now
offers itself for admission only once no report of its damage is on the way. A former member without state
also reports that only as a learner, since a stand-in is counted on for its log alone.

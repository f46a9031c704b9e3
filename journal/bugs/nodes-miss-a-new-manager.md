# Nodes never found a new manager

Seed 308, found as a breach of P4.

A manager was removed and added again. Nodes dropped their connection to it when the leader's
answer to a report no longer listed it. The leader died before the next report, the re-added
manager won the election, and no node ever dialled it: it declared the whole fleet unheard.

**Kind of fault:** knowledge needed to find the leader came only from the leader. Followers now
list the managers in every answer too. Nodes add managers on anyone's word, and forget them only on
the leader's.

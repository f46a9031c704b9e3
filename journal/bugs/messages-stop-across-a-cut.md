# Messages stopped between partitions that served

**Found by** a tester of release 0.7 (`history/messages-stop-between-serving-partitions-across-a-cut`).

**How it showed.** Two groups of nodes were cut apart, and both reached the managers. All partitions served, and half of all messages waited until the cut was mended.

**Cause.** Mail went only from node to node.

**Fix.** From level 4, a search that has failed for 2 s also asks through one manager after another, at most every 0.3 s for each node. A manager passes envelopes on (`MailTunnel`), and drops those for a node that is down. Mail may be lost anyway, so it also drops what exceeds 20 MB or 20,000 envelopes a second, or 16 MiB of backlog. Every 10 s the direct way gets another chance, as with any detour.

**Cost.** A manager's keys can now send messages to nodes. Across such a cut, messages have the rate of those bounds.

**Test.** `DetoursTest.aMessagePassesThroughAManagerWhereNoChainOfNodesLeads`.

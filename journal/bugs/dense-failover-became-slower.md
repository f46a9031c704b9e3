# A failover of a dense node became slower

**Found by** timing `c061d561` and 31de97cf in turn on an idle machine of 32 cores: `drill --cores-per-node 2` with nine nodes, 21,600 partitions, a million inboxes of 8 and 90,000 calls/s for 65 s. One node is killed, and later another loses power. Every answer was right.

| | 31de97cf | `c061d561` |
|---|---|---|
| Longest write wait after the kill, ms | 1,081; 416; 966 | 1,266; 1,318; 1,397 |
| After the power loss | 702; 869; 603 | 986; 865; 1,023 |
| Writes' p99, ms | 124; 90; 97 | 166; 136; 179 |
| Reconfigurations | 83,218; 83,041; 97,568 | 65,915; 66,182; 66,055 |

**Cause.** A node took 128 configurations a turn, whatever the turn's length and whoever waited. Removing the refusals or lowering the compactions' priority gained nothing.

**Fix.** See [A failover among thousands of partitions](../dense-failover.md).

**Tests.** `DenseFailoverTest` and `ManyRolesTest`.

**The suspects, each by itself.** 5c0ae184 has a switch for each. These are single runs of a shorter form whose warm-up of 15 s left the cluster saturated, so they are only leads. The longest wait after the kill was 3,533 and 4,961 ms with no switch,
7,115 without refusals, 1,843 with each delta taken whole, 3,176 with compactions at a low priority, and 2,173 with all three. [Faults](../../docs/faults.md#dense-nodes-under-load) has the present figures.

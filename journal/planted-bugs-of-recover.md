# Which bugs of `recover` exploration finds

Each bug that testers found in `recover` and rebuilds was put back from `checks/planted/undone/`, and judged by the oracle that reads the disks. The searches were short, on a busy machine.

| Bug | Seeds with an operator, of 100 or more from seed 1 | `sim --explore scenarios/recover-beside-a-stand-in.toml` |
|---|---|---|
| `late-answer-is-no-copy` | Seed 111, which passes without it | Not run |
| `stand-in-log-given-up` | Not found | 4 of 82 seeds. None of 69 failed without it. |
| `unacknowledged-tail-preferred`, `only-members-logs-joined` | Not found | Not found in 69 |
| `let-go-copy-overlooked`, `kept-writes-overlooked` | Not found | Not run |
| `succeeded-history-taken-up`, `two-rebuilds-share-a-term` | Not found | Not run |

The first needed a new rare branch, in which a node is asked late. The second needs a stand-in without the state, which takes a copy of over 8 s, so it got a scenario. The rest are guarded by stories alone, but for `kept-writes-overlooked`, which **nothing catches**: the story that was meant to passes with it.

## With slower copies

The scenario's copy had come to end before the disk was lost, so it now has a link of 50 Mbit/s, and a second scenario beside it. Seeds 1 to 100 of each pass without a bug.

| Bug | Scenario | Seeds that fail, of 100 |
|---|---|---|
| `stand-in-log-given-up` | `recover-beside-a-stand-in` | 28 |
| `unacknowledged-tail-preferred` | `recover-beside-an-unsaved-tail` | 1 |

Scenarios for `only-members-logs-joined` and `let-go-copy-overlooked` found nothing in 100 and 50 seeds, and are not kept. A node that resumes is named again within 0.1 s, and the oracle counts on it only after 1 s. The two bugs of rebuilds need a history that every live process has forgotten, which the checkers cannot follow.

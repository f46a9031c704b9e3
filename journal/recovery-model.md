# A model before the code

**Problem.** Three rounds of fixes to the old recovery rules each added a witness or a wait, and each left losses that took hundreds of thousands of
seeds to find. The new rules came with a search of one design, in which only the primary changes the members and commits freeze meanwhile. We built
another: the managers drop at once, and whoever leaves stays a *voucher* until the floor has risen. Nobody had searched that one, nor the managers' own rule.
So [a model](../checks/model/README.md) was written beside the product code, by a model that wrote none of it.

Java rather than Spin: it needs nothing installed, and its readers already know the language. Spin was not tried.

## What it found

| Where | Counterexample | Outcome |
|---|---|---|
| Managers, one restored disk | A stands in term 2, and B votes for it. B then wins term 3 with C. C is restored, and its new boot votes for A. A now has everybody's vote, and commits beside B. | The rule changed before it landed: a doubted vote counts only from a boot that the candidate knew before it stood (`BOOTS_KNOWN_FIRST`). |
| Rebuild, one wiped disk | A proposes {A, D}, learns the outcome, and commits on an acknowledgement that D sent as a learner. A is wiped. No disk has the new version or the proposal, so "the highest version and its pending proposal" never hears D. | Found by reasoning, then shown by the search. The learners of the highest version vouch (`LEARNERS_VOUCH`). The stored proposal then adds nothing. |
| Partition, one write-off | A member is written off just after an appointment, deletes its copy, and answers the takeover from a boot that is still sure. | A rule that the design had not stated (`ERASED_IS_NOT_SURE`). The code already met it: a node judges its own standing, and sends a newer configuration before it answers. |
| The wording | "Every disk that acknowledged it" includes a learner, and a node named by a proposal that was refused. Neither is heard. | By reasoning. The promise now says *member*, and the judge counts a proposed node only once it is accepted. |

Reading the code against the model found one more, which the model cannot, since it has no reads without leases. A primary that cannot commit may read once the
managers confirm its term. It did not wait for the grace, so it could show a write that its predecessor, still holding leases, had not yet committed.

## Can a rebooted majority of the managers confirm itself?

Only by doing all that `rebuild-managers` does: a new epoch, every member doubted, and an answer from *every* node. Asking only the members of the configuration that
the managers remember loses a write to one restored manager and one wiped node (`ASK_EVERY_NODE`). One case remains that no rule can close, which is reasoned and not
searched: a node that joined in the forgotten part of the log is unknown, so nobody waits for it. And a blackout that kills a manager's machine will often have killed a node too.

## Making three terms fit

It fits only in part. Three terms hold with one write and two faults (32 million states), and with any number of faults if the opening entries are the only writes.
With one write and any number of faults, the search was stopped after 35 minutes on 8 shared cores, with no failure. These choices keep it small:

- A primary lives on no node and never stops. That covers primaries that are no members, and only adds behaviour.
- A restored disk is empty, and a takeover may adopt any log at least as good as the best that it heard. Together they stand for every image.
- Restarts of intact disks are left out. They only take steps away, and any step may already wait for ever.
- The last term is followed only until it opens, since nothing could lose what it does.
- A term is judged as it opens, even if it is deposed and will never serve. The search goes on past an excused loss.

## Wrong guesses

Five "failures" were the model's own.

- A new disk was barred from acknowledging only until the next appointment, so it acknowledged to the deposed primary.
- The judge forgot a write-off when the node was admitted again, and then counted an acknowledgement from before. That took three terms to show, after 208 million states and 7 minutes.
  With at most two faults it took 12 million. The depth-first search kept no trace until then.
- In the rebuild model, a disk that had been restored since its acknowledgement was counted as intact.
- Two were terms that had two leaders after every elector of one had been restored or written off. Nothing can prevent that, so it is now a stated assumption (`TERMS_ARE_REMEMBERED`).

Three rules turned out not to be needed for the promise at these bounds, and are not in the lists: that a takeover hears at least one member, that those who elect by
everybody are still a majority, and that a doubted manager holds the entry that confirms it. The first two only turn an excused loss into a wait, which is why the product keeps them.

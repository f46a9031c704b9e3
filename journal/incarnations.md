# A manager's seat belongs to an incarnation

**The problem.** A seat belonged to a disk id, and a copy of the directory has that too. Once a leader had confirmed the copy, it and its running original were both sure. With the other two
managers split between them, both sides had a leader.

| Option | Why not |
|---|---|
| Tell them apart by marks | A copy looks like a disk that was rolled back and then confirmed. |
| A new seat, as a learner, after every start without a proof | After a blackout nobody has a vote. Exempting those that were asked for a vote leaves the bug in blackouts. |
| The process draws an id, and the confirming entry names it | One that is shut out and later named again is sure already, and would count before that entry commits. |
| **The leader draws the id for each confirming entry, and hands it over once that has committed** | Chosen. |

A vote or acknowledgement counts only from the incarnation that the counter's log names. Between the entry and its commit nobody has the new id, so quorums only shrink, and any number of such
entries may be under way. The proof carries the id to the next process on that machine. A disk's first incarnation is its own id, which has the bytes of the earlier formats.

**An election of everyone** used to let its voters count for the whole term. Then two of them could commit while the third, which had stored nothing, elected the original.
Now such a term begins when every voter has stored its opening, or a sure majority has. The price is one sync more in which the loss of a manager makes the rest wait for it.

## The model

`checks/model` came first. It has a fourth process that starts on a copy of any age. Three terms with a decision and two faults hold.

| Taken out | Result |
|---|---|
| The incarnation, in votes | Two leaders in a term |
| The incarnation, in acknowledgements | A decision vanishes |
| Everyone stores the opening | A decision vanishes, with one fault |

Two wrong guesses. We first let "everyone" shrink with write-offs after the election, and the model committed an opening on one disk; the random tests had passed. And the rule that a doubted voter's
boot is known before the votes seemed needless now, since 108 M states with two faults held without it. Three faults gave two leaders, so it stays.

**What is assumed.** The processes that run on, though copied or written off, are no majority.

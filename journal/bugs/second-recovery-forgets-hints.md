# Two recoveries left a key's history undecided

**Found by** `OpenFindsTest.messagesKeepTheirOrderAfterARecoveryThatLostWrites`, in one seed of one build.

**Cause.** The checker's. At each fork it forgot when every write that had ever been given up took effect. That included writes which had run again, and which this fork kept. The hinted order then lacked them, and the search without hints was too large.

**Wrong guess.** That timers' calls of two histories shared an id. Their ids hold the term.

**Fix.** It keeps the hints of writes that have run again. Hints only narrow a search, so no wrong history can pass by them.

**Test.** That seed was decided, and right, with only this change to its build. It has no story of its own.

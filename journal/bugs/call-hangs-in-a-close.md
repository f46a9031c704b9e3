# A call that raced `Cluster.close()` hung for ever

**Found by** a tester of the clients, with no fault: eight threads made blocking calls while another closed the client. About one close in 900 left a thread waiting.

**Cause.** A call that was queued after the stop could be taken by the loop before its own thread refused it. The closed client put its refusal off to a later turn, and the loop ended first.

**Fix.** Once it is stopping, the loop refuses queued calls itself.

**Test.** `ClosingClientTest`, a race that hung a call within 35 of its 100 rounds in both runs without the fix.

# Goodput fell to nothing under overload

A client sent its oldest calls first, and nodes ran them whether or not their callers still waited. Once the backlog was as long as the time-out, nearly all work was for calls that had been given up.

Calls now carry a deadline, and a client refuses a lasting excess: see [the decision](../deadlines.md). `OverloadTest`, `DeadlineTest` and `OverloadScenariosTest` guard it.

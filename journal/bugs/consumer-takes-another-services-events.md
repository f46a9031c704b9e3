# An added service's consumer took the first service's events

**Found by** a tester of release 0.7. A client that had connected before `Mail` was added asked for `Mail.Sent`. It got all 20 events of the first service, which had the same fields, joined that service's group and acknowledged them (`flows/added-services-consumer-takes-the-first-services-events`).

**Cause.** A class whose service the client's schema lacked fell back on the only service that it fitted. The schema was renewed only after a failure, and that was none.

**Fix.** A class inside a service's interface stands for that service alone. If the schema lacks it, the client asks anew, and then refuses. A class that names no service still goes by its shape, since programs of every release rely on that. Its first use asks the managers for the schema, so that two services which fit it are refused.

**Cost.** One question to the managers for each such class, and up to 3 s if none answers. A program that starts before its service, with a class that stands alone, must name the service: nothing else tells which it means.

**Why that stays.** Two programs call `events(String.class)` on a cluster with one service whose events are texts. One means that service, and the other one that is yet to be added. The client and the cluster see the same in both, so a rule that refuses the second refuses the first, which is how the manual and every release's programs ask. The name of a record would tell some apart, but a program may use its own class, or any version's, under any name.

**Test.** `EventTypeTest.aClassInAServicesInterfaceStandsForNoOtherService`.

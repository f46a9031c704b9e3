# An event's own field `service` hid the name of its service

**Found by** a tester of release 0.7. Through the gateway, redis-py read an event of `Alerts` as one of `billing` (`flows/events-own-field-hides-its-service`).

**Cause.** Both values went out under one name, and a library keeps the last.

**Fix.** Beside several services, an own field `service` or `erased` gets `value.` in front, as `key` does in a group. A lone service's fields keep their names: the gateway adds none there, so a change would break its readers for nothing.

**Cost.** A reader of the first service's field `service` must know both names before a service is added.

**Test.** `EventTypeTest.anEventsOwnFieldCannotPassForTheNameOfItsService`.

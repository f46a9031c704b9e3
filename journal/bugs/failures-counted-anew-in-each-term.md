# An event that always failed held its key while primaries kept changing

**Found by** exploration, seeds 202701352566 ("the group has not got the event") and 202703000405 ("have not expired"). No event was lost, and no release had it.

**Cause.** Only the primary counted an event's failures. With regroupings or handovers closer together than the time after which an event is set aside, it never was. Its key's later events waited, and none of the partition's could expire.

**Fix.** The group's stored position has the count, and the time of the first failure. A duration would not do: an event fails at once in a new term and then rests, so the duration need not grow.

**Test.** `ConsumerGroupsTest.aFailingEventIsSetAsideThoughNoTermLastsThatLong`.

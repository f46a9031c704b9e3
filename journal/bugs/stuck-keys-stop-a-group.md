# A few stuck keys stopped all others

**Found by** a tester of release 0.7. With 25 stuck keys of 600 events in each partition, no healthy key got its event in 100 s (`flows/a-few-stuck-keys-stop-a-consumer-group`).

**Cause.** A loop took no new event while 50,000 were unacknowledged, and one key could have 1,000 of those.

**Fix.** The count now bounds only how many one key may have out: beyond it, each has one. New events wait only for 50,000 keys. While half of the count is used, a key that is taken back keeps only its first event in it, and a key that goes alone buffers nothing.

Always keeping only the first would have been simpler. But then a consumer that is a little too slow would get on by one event of each key in 15 s, since its late acknowledgements would no longer count.

**Cost.** Under that pressure, events that are acknowledged late come again.

**Test.** `ConsumerGroupsTest.stuckKeysWithLongBacklogsHoldUpNoOther`.

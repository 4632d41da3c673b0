# R100: a rejected change lost its position, and a replay revived a deleted document

**Found by** a tester with a real Debezium on MongoDB. Release 0.4.0 has it.

**How it showed.** A document was inserted, updated, replaced and deleted, and Kafka Connect was killed. In the replay, the update's lookup found nothing,
so it had `"after": null` and was rejected. The replacement after it was then applied, and the document was served until the replay reached the delete.

**Cause.** An event that could not be opened was given no position, and a record without one makes its key forget the changes that it has had.

**Fix.** The position is read before the row, and kept whatever becomes of that. This covers a missing or malformed document, a row that does not fit
Kafka Connect's schema, and a rejected record in Avro or Protobuf, whose value was not looked at once its key was known. The replayed update differs from the first,
so it is in doubt, and the key gives `55000` until the replay reaches its latest change. Two things came with that:

- An update without a row has another fingerprint than a delete, or a delete in the same transaction would pass for its repeat.
- MongoDB's changes of one tick are ordered by `ord` for this doubt too. Otherwise the update was applied, and the key forgot its changes again.

The rejection no longer only advises a `capture.mode` that is already set.

**Cost.** `ord` starts anew in each second. If three changes of a key share a millisecond across that boundary, the last is in doubt until the key's next.

**Not chosen.** A fingerprint of `updateDescription` would be the same in a replay, and spare the doubt. But it would not match those that 0.4.0 stored, and
a transaction that sets a value back would be withheld.

**Test.** `debezium-rejected-change-keeps-its-position.case`. A record whose bytes cannot be decoded at all still has no position, which is O5.

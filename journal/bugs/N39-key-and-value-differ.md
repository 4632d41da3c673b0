# N39: a record whose key and value differ left the old row served

**Found by** a tester of release 0.6.0's streams.

**How it showed.** An upsert with the key `berlin` sold out the row A, and was rejected. A was still served with 5 units. A Debezium delete with a key in another spelling was not even rejected.

**Cause.** A rejected record made one row unknown, and asked the value only if the key could not be read. A delete's old row was never compared with its key.

**Fix.** Every row that a rejected record names becomes unknown: by its key, its new row, and its old row if it deletes or has no key. A delete, flattened or not, whose old row names another key is rejected.

**Test.** `key-and-value-name-two-rows.case`.

**Cost.** A delete with an old row has its key decoded twice. Rows that earlier releases have left stay, since their records are not read again.

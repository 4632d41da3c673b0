# R101: a flattened update without its document was stored as a whole row

**Found by** a tester with a real Debezium on MongoDB.

**How it showed.** A document got a `$set` and was deleted while Kafka Connect was stopped. The source then served the new field with NULL in the
other columns, a row that never was, until it read the delete.

**Cause.** If its lookup finds nothing, `ExtractNewDocumentState` sends the changed fields alone, with the same `__op` as a whole document.

**Tried and undone.** MongoDB keeps `_id` first in a document, and flattening appends it to the changed fields. Debezium 3.7.1 sent:

| Update | Value, without the added fields |
| --- | --- |
| Of a document that was found | `{"_id": 2, "state": "paid", "A": 3}` |
| `$set`, none found | `{"A": 3, "state": "paid", "_id": 1}` |
| `$unset`, none found | `{"zz": null, "_id": 1}` |

So we rejected an update of MongoDB's that has `_id` last. A tester then ran `replaceOne({_id: 4}, {coupon: "e", _id: 4})`, which ordinary programs do. That whole document reaches Kafka in
the same form as a partial one, and its row gave `55000` until its next change. No reader can tell the two apart, and the old fault mostly lasts only until a delete is read.

With `capture.mode.full.update.type = post_image`, and `changeStreamPreAndPostImages` on the collection, the updates in the table all came with whole documents.

**Test.** The expected failure `sources/flattened-update-gives-nulls.case`.

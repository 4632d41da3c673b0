# R101: a flattened update without its document was stored as a whole row

**Found by** a tester with a real Debezium on MongoDB.

**How it showed.** A document got a `$set` and was deleted while Kafka Connect was stopped. The source then served the new field with NULL in the
other columns, a row that never was, until it read the delete.

**Cause.** If its lookup finds nothing, `ExtractNewDocumentState` sends the changed fields alone, with the same `__op` as a whole document.

**Fix.** The first guess was that nothing shows this. But MongoDB keeps `_id` first in a document, and flattening appends it to the changed fields. Debezium 3.7.1 sent:

| Update | Value, without the added fields |
| --- | --- |
| Of a document that was found | `{"_id": 2, "state": "paid", "A": 3}` |
| `$set`, none found | `{"A": 3, "state": "paid", "_id": 1}` |
| `$unset`, none found | `{"zz": null, "_id": 1}` |

An update that is shown to be MongoDB's, and has `_id` last, is now rejected, as an envelope without `after` is. That includes an update with nothing but an id,
since one that shortens an array has no changed field. The cost is that a replacement by an empty document is rejected too. To reject any `_id` that is not first
would refuse all updates behind a transformation that sorts fields.

**Test.** `flattened-mongodb-update-without-document.case`.

**What is left.** With no header or field that names MongoDB, `{"state": "paid", "_id": 1}` is also a whole row of any other producer's, so no reader can tell.
Nor can it once a transformation has reordered the fields. `testing/known-bugs/sources/flattened-update-of-unknown-origin-gives-nulls.case` shows the first.
With `capture.mode.full.update.type = post_image`, and `changeStreamPreAndPostImages` on the collection, the updates in the table all came with whole documents.

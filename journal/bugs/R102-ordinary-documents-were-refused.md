# R102: ordinary documents of MongoDB's were refused

**Found by** a tester with a real Debezium on MongoDB.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A document with NaN or an infinity was rejected, even if that field had no column. | Debezium writes those as bare words, which is no JSON. | Outside strings they are read as `{"$numberDouble": …}`. |
| All flattened events were rejected under the primary key `_id`. | The record's key calls it `id`, and only envelopes had it renamed. | A key whose one field is `id` fills the primary key `_id`. It keeps its type, so that `1` and `"1"` do not share a row unnoticed. |
| A flattened update with a null `float8[]` stopped the source, and advised `REPLICA IDENTITY`. | With `__op`, the connector's name was not looked at. | A row that the header, `__connector` or `__ord` shows to be MongoDB's leaves no array out. |

A source that was created before `key_version = '4'` still needs the key `id` for flattened events.

**Test.** `mongodb-ordinary-documents.case`.

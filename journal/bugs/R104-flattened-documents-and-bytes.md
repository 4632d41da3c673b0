# R104: flattened documents became strings, and short bytes their base64

**Found by** a tester with a real Debezium, which flattened its events with `schemas.enable = false`.

**How it showed.** `doc->>'a'` was NULL, since each `jsonb` was a JSON string. The bytes `abc` were `\x59574a6a`. Nothing was rejected.

**Cause.** Only `envelope = 'debezium'` let the columns' types stand in for a schema. A flattened row was read as any producer's JSON.

**Tried and undone.** We decoded both in any row that had one of Debezium's added fields or headers. A tester of that found three faults:

- Other producers write `__deleted` too, as the manual suggests. Their string `"12345"` silently became a number, and their bytes `test` were taken for base64.
- Debezium's outbox router sends an application's own JSON under Debezium's headers, with the same result.
- After an upgrade, an old view and a new one disagreed about the same events.

**Why no rule is left.** `{"id":1,"doc":"{\"a\": 1}"}` is Debezium's document, and byte for byte another producer's string, which the manual promises to keep. The fields and headers do not tell them apart.

**Test.** The expected failure `sources/flattened-document-is-a-string.case`.

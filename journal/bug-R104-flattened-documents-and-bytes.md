# R104: flattened documents became strings, and short bytes their base64

**Found by** a tester with a real Debezium, which flattened its events with `schemas.enable = false`.

**How it showed.** `doc->>'a'` was NULL, since each `jsonb` was a JSON string. The bytes `abc` were `\x59574a6a`. Nothing was rejected.

**Cause.** Only `envelope = 'debezium'` let the columns' types stand in for a schema. A flattened row was read as any producer's JSON.

**Fix.** `FlattenedValues` spells both out in a row that has one of Debezium's added fields, or in an upsert that has its headers. A string that is no JSON
or no base64 stays as it is, as do the strings in MongoDB's documents. Bytes that may be hexadecimal are rejected, as in a change event.

**Test.** `debezium-flattened-without-schema.case` and `EnvelopeTest`. The first attempt left the document `true` a string, since the scanner for fields needs a byte after a literal.

**Not chosen.** All of a change event's rules, since a number for a date counts days in PostgreSQL's rows and milliseconds in MongoDB's. Such numbers are still rejected.

**Cost.** In a source with such a column, events with Debezium's fields are read one at a time. A producer that copies those fields or headers, and means
a string such as `"12"` for a `jsonb`, now gets the number.

**What is left.**

- Without a field or a header, `{"id":1,"doc":"{\"a\": 1}"}` is Debezium's document, and byte for byte another producer's string. The manual promises that
  producer its string, so no reading is right for both. The same holds for `"YWJj"`. `testing/known-bugs/sources/flattened-document-without-a-sign-is-a-string.case` shows it.
- A source without a primary key decodes runs of values without their headers, so only fields count there. That could be fixed, and was not tried.
- A key is read as before, because rows are stored under it and a bare tombstone must find them.

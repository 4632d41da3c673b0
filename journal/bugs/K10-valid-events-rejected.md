# K10: valid events were rejected

**Found by** the review of 14958fd2.

**How it showed.** It befell a flattened delete without a key, events beyond 1,000 schemas, schemas with `{"type": "Name"}`, and
the decimal `"1200"`.

**Cause.** The delete's value was never read for its key. A schema could be evicted between the wait for it and its use. Avro's
parser no longer takes that form. Four digits are base64 too, of -26590.20 in this case, and a source could not be told which is meant.

**Fix.** The key is taken from the value. A decoder keeps what was settled until it has decoded the slice. `NamedTypes` rewrites
the references. With `decimal_handling_mode = 'string'` digits are a number, and without it the rejection names that option.

**Test.** The cases `flattened-delete-without-key`, `avro-named-type-as-object`, `debezium-declared-string-decimals` and
`debezium-json-without-schema`. The many schemas have only their reproduction.

**Tried in vain.** Always reading digits as a number misread some negative decimals in silence. Going by the column's last
unambiguous string made the verdict depend on the order in which lanes decode, and a case failed now and then.

**Narrowed.** One setting covers all of a row's decimals. So if another `numeric` of the new row, or one of the old row, is a number that is no base64, digits are a number. That needs no other event, and so no order.
`debezium-decimals-that-show-their-mode.case` was seen to fail first.

**Not chosen.** The column's precision could rule the bytes out, since eight digits are at least 13 as base64. But the origin may have a larger scale than the column, and the value would then be wrong.

**What is left.** A lone `"1200"` is 1200 from a connector that writes strings, and -26590.20 from one that writes bytes. It is rejected, and the reason names the option.
A tester of the narrowing saw one consequence, once: an insert with a second decimal is accepted, its delete with only the key `"1400"` is rejected, and the row stays.
`debezium-delete-by-a-decimal-of-four-digits.case` is the expected failure for that.

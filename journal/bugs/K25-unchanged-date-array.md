# K25: an unchanged `date[]` became 28 days of 1970

**Found by** a tester of the connectors, with a real Debezium. No release had it.

**How it showed.** An update of a price replaced 730 booked days, with no rejection.

**Cause.** Debezium's placeholder for a `date[]` is that of an `int[]`. Since [K6](K6-placeholder-found-too-late.md) it was looked
for in the field's text, where the numbers had already been spelled as dates.

**Fix.** `PlaceholderTexts` knows that spelling too.

**Test.** `unchanged-date-array.case`, in JSON and Avro.

# R9 and R10: Protobuf messages were judged by their JSON, or not at all

**Found by** a tester of changing schemas.

**How it showed.** An envelope counted as a row of NULLs. Valid upserts were rejected if their optional fields were absent, or a field without a column had an unknown type.

**Cause.** The direct decoder had none of the checks for envelopes. The other made them on a text that lacked the absent fields, and had to spell every field.

**Fix.** `MessageJudge` puts JSON's rules to a specimen of the type, for both decoders. A field that could hold the row counts only in messages that have it. If a value cannot be spelled, it is written again with only the names of the fields that fill no column.

Rows of NULLs that 0.4.0 counted stay counted, also in backfills, since an event counts for all views or for none.

**Test.** `protobuf-rows-and-envelopes.case`.

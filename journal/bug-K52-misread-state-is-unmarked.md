# K52: what 0.4.0 misread stays in its views, unmarked

**Found by** the fixer of R5 to R14.

**How it showed.** By reading: those fixes change no stored row.

**Cause.** Nothing records which schemas a view has counted, or that a column was widened.

**Fix.** None. A mark would have to cover every view over an Avro or Protobuf source, and every source with a text column. A Protobuf upsert source does stop at the next record with a renamed field of an added column.

**Test.** None.

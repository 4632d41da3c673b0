# A decimal column named `after` had every change event rejected

**Found by** a tester of the connectors.

**How it showed.** Debezium's JSON for a table with a `numeric` column `before` or `after` was rejected.

**Cause.** A decimal of no fixed scale is a struct, and under that name it was taken for the envelope's row.

**Fix.** Such a struct is one value wherever it stands.

**Test.** `debezium-column-named-after.case`.

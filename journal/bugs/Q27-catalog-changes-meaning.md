# Q27: naming a catalog table changed what a statement meant

**Found by** a tester of plain SQL.

**How it showed.** `::jsonb` was a cast to text, and `unnest` repeated rows before windows saw them. A `regclass` became its number
in `concat` and in JSON.

**Cause.** Stand-ins from before JSON and unnesting existed still applied to such statements. Only some functions turned ids into
names.

**Fix.** The stand-ins are gone, and `generate_subscripts` and `_pg_expandarray` are unnested as other functions are. Ids become
names in all functions that write text or JSON, in arrays, and when they are stored as text.

**Test.** `sql-beside-the-catalog.case`, `sql-names-of-objects.case`.

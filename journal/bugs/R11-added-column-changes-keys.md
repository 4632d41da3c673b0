# R11: `ADD COLUMN` changed the text of a key

**Found by** a tester of changing schemas.

**How it showed.** A view that groups by `key_column` had two groups for one key.

**Cause.** A key's fields were ordered, named and spelled by all of the source's columns.

**Fix.** A column that is added from now on is marked, and has no part in keys.

Spelling keys by their own columns alone would be simpler, but would change the keys of existing sources at the upgrade. So would leaving out the columns that 0.4.0 added.

**Test.** `added-column-leaves-keys-alone.case`.

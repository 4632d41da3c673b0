# N46: a built-in function hid a user's, and EXECUTE kept a number's spelling

**Found by** testers of release 0.6.0's SQL and tools for teams.

**How it showed.** Under `search_path = own, pg_catalog`, `upper('a')` passed over `own.upper`. `EXECUTE put (007)` stored `'007'` in a text column, where `INSERT` stores `'7'`, and an integer refused `2.0`.

**Cause.** Built-in functions always came first. The arguments of `EXECUTE` were handed on as texts.

**Fix.** Functions of the schemas before `pg_catalog` come first. The upgrade marks the texts whose calls would change, and shown texts name the schema. A number is cast as by `INSERT` (`WrittenArgument`).

**Test.** `function-before-pg-catalog-hides-a-built-in-one.case` and `execute-casts-its-numbers.case`.

**Cost.** A number for a parameter such as a date or a boolean gives `42804`, as in PostgreSQL.

**Not changed.** The names in a quoted body go by the creator's path, where PostgreSQL takes the caller's. That is intended, and the manual now says so: a materialized view has no caller, and a replaced function must find all the views that depend on it.

# N24: a PostgreSQL source fell back to plain text, and checked no certificate

**Found by** a reading of the manual.

**How it showed.** It was not run. Whoever answered at the address could have had the login and sent any rows.

**Cause.** The default was libpq's `prefer`.

**Fix.** It is `verify-full`, unless the host is `localhost` or a loopback address. The upgrade and a restore store `prefer` for existing sources.

**Test.** `PemSocketsTest`.

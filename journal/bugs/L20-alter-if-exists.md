# L20: ALTER TABLE IF EXISTS never added its column

**Found by** a tester of clients.

**How it showed.** The statement was confirmed, and the column was not there.

**Cause.** `Template` bound each statement to an empty catalog to see whether it needs one. This one found nothing to do there,
and that plan was kept.

**Fix.** The parse tree says that a statement is a definition, and those are always bound to the real catalog.

**Test.** `alter-if-exists.case`.

# N89: a portal's names were looked up at its first Execute

**Found by** a tester of release 0.6.0's SQL.

**How it showed.** asyncpg only binds a cursor when it opens it. Two tenants' cursors, each opened after its `SET LOCAL search_path`, both read the last one's schema.

**Cause.** A portal was planned at its first Execute, with the settings of that moment.

**Fix.** It keeps the settings of its Bind, and looks names up by that path and role. A change of `read_epoch` in between had the same flaw, and gives `55000`.

**Test.** `FetchingTest.aPortalGoesByThePathOfItsBind` and `aPortalIsNotRunAtAnotherPinThanThatOfItsBind`, in the gateway.

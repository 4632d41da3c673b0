# N29: `live.orders.id` meant a nearer alias `orders`

**Found by** a tester of release 0.6.0's tools for teams.

**How it showed.** `NOT EXISTS (SELECT FROM archive.orders AS orders WHERE orders.id = live.orders.id)` compared a row with itself, so a view of unarchived orders was empty.

**Cause.** An item of `FROM` without a schema matched every schema. That hid that the targets of writes, `tumble`, watermarks and grouping sets had lost theirs.

**Fix.** Those have their schemas, and a name with one means no alias (`References`). A stored text in which it can mean nothing else keeps the alias. The upgrade binds each stored text, and marks those in which the two rules differ.

**Test.** `name-with-a-schema-means-no-alias.case`, and `OutdatedPlansTest.aTextIsMarkedOnlyIfAnAliasHadTakenANameWithASchema`.

**Cost.** `SELECT live.orders.id FROM live.orders AS orders` gives `42P01`, as in PostgreSQL.

**What failed.** The upgrade's check at first read the texts of system views too, and kept every cluster from starting. No exception in such a check can do so now.

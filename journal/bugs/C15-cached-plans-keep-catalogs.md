# C15: a run of DDL statements killed a gateway

**Found by.** A rerun of the reproductions of [C4](C4-snapshots-of-many-catalogs.md), which had held before costly statements could be
interrupted. No release had it.

**How it showed.** With a catalog of 8 MB, a node of 1 GB ran out of memory after about 30 `CREATE TABLE` statements.

**Cause.** `SharedWork` kept its work after it was done. So each cached plan kept the catalog that it was made for, and on a gateway each
version of the catalog was a whole copy.

**Fix.** `SharedWork` drops its work. The catalogs of a gateway also share the relations that are equal, since pins and transactions keep
old ones too.

**Test.** `SharedWorkTest`.

**Tried in vain.** The first guess was that a slow gateway is sent the whole catalog again and again. A heap dump showed the plans.

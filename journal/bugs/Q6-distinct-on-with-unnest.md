# Q6: DISTINCT ON dropped unnested rows

**Found by** the review of 14958fd2.

**How it showed.** `SELECT DISTINCT ON (buyer) buyer, unnest(items) … ORDER BY buyer, id DESC` gave one element for each buyer.

**Cause.** The select list was expanded first. With an `ORDER BY`, PostgreSQL expands it afterwards, unless the sort needs such a
call.

**Fix.** `SelectBinder` follows that rule.

**Test.** `expanding-rows.case`.

**Cost.** Stored views keep their plans.

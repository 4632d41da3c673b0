# R32: a quoted function body kept its creator's zone

**Found by** the review of 5b9c50d9.

**How it showed.** `AS $$SELECT ts >= '2027-01-01'$$` compared with midnight in the creator's zone. PostgreSQL reads such a body at each call.

**Cause.** It was treated as a body after `RETURN`.

**Fix.** Its constants are read in the statement's zone, also inside a plain view or another function.

The reverse mistake was next to it. `CREATE OR REPLACE FUNCTION` with the same `RETURN` text did nothing, even in another zone, where its times mean other instants. It now compares what the two bodies mean.

**Test.** `function-body-and-zones.case`.

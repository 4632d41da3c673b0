# V14: the same replacement from a client in another zone moved revenue to other days

**Found by.** The review of 14958fd2, which read the code, the manual and the journal and tried what it found.

**How it showed.** A deployment script was run again from a machine in another time zone, which its driver sends at the login. A
view by day was rebuilt in that zone without a word.

**Cause.** Every statement was bound in the session's zone.

**Fix.** `CREATE OR REPLACE` is bound in the zone of the view that it replaces, unless a statement of the session has set the
zone.

**Test.** `zone-of-a-replacement.case`.

**Cost.** A script that moved a view to another zone by `PGTZ` or its driver's zone now needs `SET TIME ZONE`.

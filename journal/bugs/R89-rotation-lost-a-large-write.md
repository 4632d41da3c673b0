# R89: the manual's way to archive a table lost a confirmed `COPY`

**Found by** a tester of the clients. Release 0.4.0 has it too.

**How it showed.** A job renamed a table while a `COPY` of 600,000 rows was being applied, copied it and dropped it. The `COPY` was confirmed, and its rows were nowhere.

**Cause.** A write checks its table's name only as it begins. The job then read the table without that write, as all queries do meanwhile.

**Fix.** A rename gives up the old rows of all large writes that are under way, so reads wait for their end. The write thus comes before the rename, as in PostgreSQL.
I first meant to take the write back, but a large `DELETE` cannot be. Making the rename wait leaves a race with the epochs in flight.

**Cost.** A transaction that has taken its epoch between the rename and the write's end gets `57P03` for those tables.

**Test.** `WritesInDoubtTest.aRenamedTableIsNotReadWithoutAWriteToItsOldName`, which fails without the fix.

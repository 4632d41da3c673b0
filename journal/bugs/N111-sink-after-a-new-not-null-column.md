# N111: a new NOT NULL column broke CREATE SINK on older views

**Found by** the tester that [recorded clients under faults](../runs/tested-record.md).

**How it showed.** `CREATE SINK` gave an internal error if its key had to be proven over a view that was older than the column.

**Cause.** `KeyProof` applied the table's present columns to the older scan.

**Fix.** It leaves out the columns that the scan lacks.

**Test.** `SinksTest.aKeyIsProvenOverAViewThatIsOlderThanAColumn`.

# N45: a sink took a key that two groups share

**Found by** a tester of release 0.6.0's streams.

**How it showed.** A view grouped by `price, price || ' EUR'`, and its sink had the key `price`. With 10.0 and 10.00 the view had two rows, and deleting one deleted the key.

**Cause.** `KeyProof` took any function of equal values for equal.

**Fix.** It tells equal from identical. Only functions that cannot see a value's form keep equality. The upgrade marks the sinks whose key no longer passes.

**Test.** `SinksTest.aKeyDoesNotSettleAColumnThatTellsItsEqualValuesApart` and `UpgradeTest.aSinkIsMarkedIfTwoRowsCanShareItsKey`.

**Cost.** A key is refused if another column of the grouping is a harmless but unlisted function of a float, an interval, a `jsonb` or a `numeric` without a scale.

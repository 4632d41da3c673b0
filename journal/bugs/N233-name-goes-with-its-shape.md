# N233: a name went unseen with its shape

**Found by** the tester of decoders, a model, who tried this round's fixes.

**How it showed.** No stop came when a record became a number, an array became a record, or a symbol was renamed and moved.

**Cause.** A scalar was not compared, elements were compared only if both versions had them, and a symbol only with the one at its number.

**Fix.** Every column that can show names is compared. Lost elements are the name `[]`. A new symbol that takes no lost one's number may be any lost one's rename.

**Test.** `field-that-has-gone-with-its-shape.case`.

**Cost.** Removing one symbol and later adding another may stop a source once. A new schema waits for a failing registry if any JSON column is read.

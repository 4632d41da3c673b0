# N230: a type that is used twice was guarded once

**Found by** the tester of decoders, a model, who tried this round's fixes.

**How it showed.** `net` and `tax` had one type, whose field was renamed. The stop named only `net.cents`, and after its advice `tax.cents` was NULL.

**Cause.** Each pair of types was compared once, so that a type which holds itself would end.

**Fix.** A pair stays marked only while it is being compared, or if nothing was found in it.

**Test.** `field-that-has-gone-with-its-shape.case`.

**Cost.** A stop names about 100 places at most, and the next names more.

# N232: a rename in one branch of a union went unseen

**Found by** the tester of decoders, a model, who tried this round's fixes.

**How it showed.** `Card.cents` was renamed, and became NULL because `Cash` had `cents` too.

**Cause.** The branches' fields were merged before they were compared.

**Fix.** Branches are also compared by name. Those that only one version has are compared with each other.

**Test.** `field-that-has-gone-with-its-shape.case`.

**Cost.** A version that drops one branch and adds another stops if the new one lacks a name that is read.

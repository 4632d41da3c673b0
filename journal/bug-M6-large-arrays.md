# M6: large arrays made a node run out of memory

**Found by** the review of release 0.2.0.

**How it showed.** `array_agg` of 4 million integers, and `string_to_array` of 16 million characters.

**Cause.** A collected item was charged by its encoded size, though each is an object. `string_to_array` made all its parts before it counted them.

**Fix.** Items are charged as objects. Parts are made one by one. The arrays and documents that a function of a query makes for one batch have a
limit. Views keep their limits, so they take back what they stored.

**Test.** `CostlyQueriesTest.theElementsOfArraysAreCounted`.

**Still open.** A long default of an added column, and one result row of many long values.

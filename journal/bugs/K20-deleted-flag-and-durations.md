# K20: an added `__deleted` ended deletes, and a duration was read as seconds

**Found by** a tester of sources and offsets.

**How it showed.** After `ADD COLUMN __deleted`, flattened deletes were stored. Connect's `MicroDuration` of the type `double` was
a million times too long.

**Cause.** Any column of that name switched the mark off. Only integers were looked up by their type's name.

**Fix.** Only a column that the source was created with does so. Doubles are handed to the rules for Avro too.

**Test.** The cases `added-deleted-column` and `connect-duration-as-double`.

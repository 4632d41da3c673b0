# N23, in Kafka: a field that was renamed upstream became NULL

**Found by** a reading of release 0.6.0's defaults, and shown on real processes.

**How it showed.** A producer renamed `amount` to `total`, in Avro without an alias and in Kafka Connect's JSON. The sum stayed short, with no error.

**Cause.** A column that a schema lacks was always NULL. Only an alias or a Protobuf number counted as a sign of a rename.

**Fix.** The live reader stops if a view reads the column, until `aliases` or `missing_fields` says what is meant. With a registry, the sign is an earlier version that filled it. Replays did not ask, until [N152](N152-later-view-of-a-renamed-field.md).

Kafka Connect's schemas have no history. A reader's own memory would be lost when a partition moves, and would take an old producer's events for a loss. So there the sign is a field without a column beside the column without a field.

**Test.** `field-that-has-gone.case`.

**Left.** In Connect's JSON, a field that goes with no other in its place, or whose column came from `ADD COLUMN`, still becomes NULL. A topic whose oldest events predate a column, and have a field that the source leaves out, stops it once without need.

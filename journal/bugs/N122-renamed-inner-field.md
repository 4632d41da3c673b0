# N122: a renamed inner field became NULL

**Found by** the tester of clients and connectors, a model.

**How it showed.** A nested field got a new name, with an Avro alias or under its Protobuf number, and a sum left out all later events. A renamed symbol of an enum does the same to a filter.

**Cause.** Only a row's own fields were followed or guarded.

**Fix.** Inner names and symbols follow [the rule for names that views read](../names-that-views-read.md).

**Test.** `field-that-has-gone-inside.case`.

**Cost.** A view that takes a whole document, and an upsert source, stop at each inner field that goes. A reader keeps its subject's versions parsed if a view reads a nested value.

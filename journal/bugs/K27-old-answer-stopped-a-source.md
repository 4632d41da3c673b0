# K27: an old answer about `delete.retention.ms` still stopped a source

**Found by** a tester of the connectors.

**How it showed.** After two gaps, the setting was raised from 10 s to a day. A pause of 15 s then stopped the source.

**Cause.** B26's fix took any answer since the last gap for a second look, however old it was.

**Fix.** Only a question that was asked while the fetch was waiting counts as one, and an answer's age runs from its question.

**Test.** `TombstonesTest`.

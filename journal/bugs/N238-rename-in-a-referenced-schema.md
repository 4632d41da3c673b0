# N238: a rename in a referenced schema went unseen

**Found by** the tester of decoders, a model, who tried this round's fixes.

**How it showed.** The subject failed or trailed for 3 s, and the renamed field was NULL for good.

**Cause.** A schema with the same text of its own passed for a listed version, whatever it referred to.

**Fix.** It does so only if that version has no text that the schema lacks, as when a reference was deleted.

**Test.** `SubjectWatchTest`.

**Cost.** None is known.

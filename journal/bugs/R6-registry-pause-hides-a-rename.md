# R6: one stalled answer of the registry hid a rename for good

**Found by** a tester of changing schemas.

**How it showed.** The registry paused for 7 s, and a renamed field was NULL from then on.

**Cause.** A call that failed passed for one that a proxy drops, if the next call worked. A refused login passed for a missing subject too.

**Fix.** Only the registry's own word that there is no such subject counts. After any other failure, records wait if a rename could fill a column, as in [R5](R5-old-producer-after-a-rename.md).

**Cost.** Behind a proxy or a login that allows only look-ups by id, a column that the record lacks must be named in `aliases`. Earlier manuals allowed such a login, so their sources still take a 403 for no renames.

**Test.** `AvroDecoderTest`.

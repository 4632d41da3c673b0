# N10: the statement in a stop's error named the source as it was

**Found by** a tester of release 0.6.0's streams.

**How it showed.** After two sources had swapped names, the advised `ALTER SOURCE` succeeded on the healthy one, which then rejected good events. For a source in a schema it quoted `"shop.orders"` as one name, and gave `42P01`.

**Cause.** Advice was stored as finished text, and made from `Relation.name()`, which is only for display.

**Fix.** `WayOn` writes a placeholder, and puts in the present, qualified name when the error is shown. It does the same to the texts that earlier releases have stored. Readers and decoders no longer know their source's name. The advice of sinks, archives, marks and PostgreSQL sources had the same quoting.

**Test.** `advice-names-the-source-as-it-is-called-now.case` and `SourceTextsTest`.

**Cost.** Advised statements now say `public.orders`.

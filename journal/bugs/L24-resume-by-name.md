# L24: RESUME beside a RENAME acted on the wrong source

**Found by** a tester of sources and offsets, and a tester of migrations and rights.

**How it showed.** A source got another's gap and skipped events that Kafka had, or stayed stopped. A renamed source with
`start_at = 'latest'` did not wait for its offsets.

**Cause.** The leader decided each `RESUME` for the source that had the name before the transaction, and cleared the stop of the
one that had it afterwards.

**Fix.** Both go by the step's id. A lone `RESUME` is logged as such a step too, so a rename that overtakes it gives `40001`. The
wait for a start follows the transaction's renames.

**Test.** `ResumptionsTest`, `ConcurrentDdlTest.resumeStartsItsOwnSourceWhateverThatIsCalledAtTheEnd` and `RenamedSourceTest`.

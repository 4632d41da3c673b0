# N152: a later view of a renamed field got NULL

**Found by** the tester of sources, a model, who tried this round's fixes.

**How it showed.** A field was renamed while no view read it. A view that was made afterwards had a short sum.

**Cause.** N23's fix let a replay pass all that its source had passed, although the source had asked only about the columns of that time.

**Fix.** A replay follows [the rule for names that views read](../names-that-views-read.md) too, for the views that are being built. An Avro record that gets another name at the same time no longer hides the loss.

**Test.** `field-that-has-gone-unread.case`.

**Cost.** A backfill gets `55000` at old events without the field once `missing_fields` no longer lists it. If such events still arrive, the attempt also stops the source, until the advised statements are run.

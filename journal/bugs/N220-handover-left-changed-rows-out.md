# N220: a handover left out the rows that its transaction changed

**Found by** the tester of this round's changes to sinks.

**How it showed.** A transaction handed a topic over and replaced the sink's view, or widened a column whose overflowing rows the view had skipped. The rows that this changed were never sent, and the sink was `running`.

**Cause.** `SinkHandovers` matched the sinks by their topic alone. The new one starts from its own input's rows at the cut, which it took for the topic's.

**Fix.** `Succession` allows a handover only where the rows are the same by construction: the same relation, or its next version by a widening. That must have no overflowing rows under it, at the cut too, and no formula whose value goes by a type (`Widths`). Writing the rule turned up a third form: `sum(n) / 2` stops being cut off once the sum is a `numeric`. Anything else gets `55000`, with steps in which an ordinary replacement sends the difference.

**Not chosen.** To send the difference in the handover needs rows of two shapes in one sum, and for a failed view the old sink's open span too. To compare checksums needs the old input's history, which a ledger seldom has.

**Test.** `SinkSuccessionsTest`, which follows each piece of advice and compares the topic.

**Cost.** The rule cannot see that a replacement keeps its rows, so one that drops or retypes a sink's column needs an empty topic. A function over a widened number needs a cast first, though most would give the same.

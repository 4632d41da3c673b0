# Q18: `wait_for_offset` and `set_config` succeeded and did nothing

**Found by** a tester of clients.

**How it showed.** In a `WITH` or `FROM` whose value was not selected, the call was never made. `set_config` with a NULL did
nothing either.

**Cause.** The optimiser pruned the call before the gateway looked for it. All session calls were taken as strict.

**Fix.** The binder lists each call that acts, and `Effects` refuses the statement with `0A000` unless the optimised plan still
has them all. `set_config` takes NULLs as PostgreSQL does. A NULL for `wait_for_offset` or a change of nodes gives `22004`.

**Test.** `SessionCallsTest`.

**Cost.** Such a call under a constant false condition is refused too, where PostgreSQL would skip it.

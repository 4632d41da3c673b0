# R76: a percentile in a query reordered the collection beside it

**Found by** a tester of the core.

**How it showed.** `array_agg` over a sorted subquery gave `{pay,cart,home}` for `{home,cart,pay}`.

**Cause.** An ordered set is a window below the aggregate, and sorts its rows. The collection took them as they arrived.

**Fix.** Beside such a window, the input's order becomes keys of the collection before the window is added.

**Test.** `sql-order-in-views-and-beside-percentiles.case`.

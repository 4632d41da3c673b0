# A RANGE frame that ended beyond the floats failed

**Found by** the review of 5b9c50d9, as a lead.

**How it showed.** A key of 1e308 with `1e308 FOLLOWING` gave `22003`, in a query or a view. PostgreSQL takes the frame to infinity.

**Cause.** The frame's end was computed with the usual `+`, which refuses to overflow.

**Fix.** Where the offset is large enough for that, an overflow counts as infinity. Other frames keep their plans.

**Test.** `frame-beyond-the-floats.case`.

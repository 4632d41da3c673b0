# K51: `RESUME` misjudged a stop at a bad event

**Found by** a tester of Kafka sources, and a review.

**How it showed.** `ALTER SOURCE … SET` and `RESUME` in one string were refused for the cause that the first removed. `RESUME WITH (history = 'available')` succeeded at a bad event, and the source stopped again.

**Cause.** The trial used the committed source. With that option, only a gap counted as its failure.

**Fix.** The trial uses the source as its transaction leaves it, and a bad event fails it with either form.

`wait_for_offset` waited for ever on a source that had stopped before the event. It now gives `55000` and the reason.

**Test.** `resume-at-a-bad-event.case`.

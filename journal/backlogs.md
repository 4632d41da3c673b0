# Bounding epochs, and cutting a backlog by time

## The problem

After an outage, hours of events wait in Kafka. Read at full speed they would make one enormous
epoch, and a quiet topic would finish long before a busy one, so that sold items showed as in stock.

## Size

Credits on each hop, as first planned, bound queues but not epochs. Here rows wait at their receiver
until the barrier anyway, so one bound does for both: each lane's events in an epoch, times the three
epochs in flight. The leader lowers that budget by a quarter when sealing an epoch takes over 400 ms,
and raises it by half when it was used up.

It measures until the seal and not until the commit. Otherwise a slow fsync, which smaller epochs do
not cure, would shrink the budget to nothing. A target of 800 ms made no clear difference in three
faults each at the standard load.

## Time

Each plan has a horizon: the oldest unread record time among the sources that meet in a view, plus a
window. Options for the window, none measured against another:

| Window | Trouble |
| --- | --- |
| fixed, 1 s | A sparse year of history takes weeks. |
| none while live | Needed: a producer whose clock is a day ahead would otherwise wait a day. |
| **doubles when all readers reach the horizon, halves when they fall far short** | The cut is exact when the horizon binds, and within the window when the budget does. |

A source that is paused, stopped or unreachable is left out, so a dead broker stalls no other source.

## A log that changes under us

Offsets alone do not show that a log was truncated and has grown back while no reader was open. The
commit record therefore also has each partition's leader epoch, and the broker checks it on the first
fetch.

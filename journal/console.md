# A console that shows only what is true

**Problem.** The web console showed old figures as live, drew edges behind boxes that they did not join, answered "Done" to a transaction
that it then dropped, and kept one user's rows for the next. Idle connections also kept probes of `/health` out.

**Today.** Each run of the query box must stand by itself, so a script that would leave a transaction or a setting behind is refused before
it runs. Netty serves the HTTP port. None of this was a question of speed, so there are no timings.

## Transactions across runs

| option | verdict |
| --- | --- |
| A session for each browser tab | `BEGIN` and `COMMIT` would work across runs. An abandoned tab would hold an epoch, and the session's end would need an error of its own. |
| Run the script, then ask the driver whether a transaction is open | The statements before `BEGIN` have taken effect by then, so the error would not mean "no effect". |
| **Look at each statement's first word before anything runs** | Chosen. It also catches a last `SET`, after which the next run would have read the newest epoch and not the pin. |

## The HTTP server

The JDK's server has one limit on connections, and refuses the newest at that limit, so 256 idle connections failed every probe. Without
the limit, each connection may hold a few hundred kilobytes of headers. It also does not tell a handler that its client has gone.

With Netty, which the node already uses, a newcomer displaces the oldest connection that has not sent its request. A closed connection
cancels its statement, so the Cancel button only drops its request. The first plan had statement ids and a second call for cancelling.

## The graph

An edge that skips a column gets a lane of its own in that column, as in any layered drawing. The test follows each path in the browser and
checks that no point of it lies inside a box.

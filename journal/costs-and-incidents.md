# Costs and incidents

Nobody could see which view cost what, or why the tables had been stale five minutes earlier.

## Costs

The lanes already charged time and input rows to each view, and each epoch's result carried both to the leader.

| Option | Verdict |
| --- | --- |
| Add output rows to each epoch's result, and sum at the leader | Not built. It adds bytes for each view, worker and epoch, and a new leader starts from zero. |
| Keep totals in the coordinators' log | Not built. A record of all views every few seconds is too much for figures that nothing depends on. |
| Workers keep totals, and send them with their report on storage | Chosen. That report reaches all coordinators, and already slows to about 25 rows a second and worker. A lost one loses nothing. |

Epochs' messages are as they were. An operator adds to one counter for each batch, and the control loop does one more map update for
each view and epoch. No benchmark was run. In one 40 s profile of three nodes with 500 views and 1,000 events a second, on a busy machine,
4 of 2,717 samples were in the recording of incidents, and 14 in the workers' totals. Those were then updated at each flush, and are now updated once an epoch.

`rows_out` counts what is written, not what is published. A view that nothing reads never decodes its changes, and counting them
exactly would have made it do so. The first version missed the groups that such a view updates in place, and counted 4,680 of 50,000. Tests with 100 rows never took that path.

Costs and the last day have requests of their own. In the cluster's report, each read of `tidemark.nodes` would have carried them.

## Incidents

Only the leader knows why a commit is late, and only the log outlasts it. So the leader looks ten times a second, and logs a record
once a minute and when an incident begins, ends or is better explained. Such a record does not end a rest. Keeping the history in a
stored table was rejected, since that needs the very commits whose absence is to be recorded.

- A stall is counted from when a commit was due, or each rest would be one. A new leader counts from the last commit's time.
  If that preceded a rest, it allows the longest rest, and so misses a short outage of a resting cluster.
- The first symptom is rarely the cause: a commit waits for a worker before that counts as failed. Each cause has a rank, and a higher one replaces it.
- Stale spells go by source, not by view. One outage would otherwise list every view.
- With a plain limit on the list, one flapping view would push out the rest. The commonest subject loses its oldest instead.

A first test expected a stall from killing a worker, and found none over 1 s. It now freezes the worker.

## EXPLAIN ANALYZE

The planner wraps operators only for this statement, so other queries run as before. Figures from within the shards would need a
field in every page of a scan, and were left out.

## The console

A source's rejections are counted for ever, so one bad event marks it for good. Marking only a count that rises was rejected:
a page that is opened after a topic's last event was rejected would look healthy.

## Who was away

A stall after an election named only the new leader. That one may have just restarted, and then cannot tell who ran meanwhile. So each coordinator's heartbeat says how long it has been awake, and the incident names those that started or woke during the stall, or were silent from its start on.

Two versions named a node that had run throughout. In the simulation, a leader was elected 50 ms after its start, before any heartbeat. Waiting half a second was still too little on busy processors. Silence now counts only once the leader has heard from all, or has run for 5 s. A cut that has healed names nobody.

-- What every job on Flink is run with. A tuning adds to this and overrides it.

SET 'execution.checkpointing.interval' = '1 s';
SET 'execution.checkpointing.incremental' = 'true';
SET 'state.changelog.storage' = 'filesystem';
SET 'state.changelog.dstl.dfs.upload.timeout' = '1 min';
SET 'pipeline.object-reuse' = 'true';
SET 'table.local-time-zone' = 'UTC';
SET 'table.exec.sink.upsert-materialize' = 'NONE';

-- Small buffers let a barrier through in time although a backlog keeps every one of them full.
SET 'taskmanager.network.memory.buffer-debloat.enabled' = 'true';
SET 'taskmanager.network.memory.buffer-debloat.target' = '200 ms';
SET 'taskmanager.memory.network.min' = '512 mb';
SET 'taskmanager.memory.network.max' = '512 mb';

-- A restart would be timed as work, so a failure ends the run.
SET 'restart-strategy.type' = 'none';
SET 'heartbeat.timeout' = '10 min';

-- Nothing listens beyond this machine.
SET 'rest.bind-address' = '127.0.0.1';
SET 'jobmanager.bind-host' = '127.0.0.1';
SET 'taskmanager.bind-host' = '127.0.0.1';

package io.tidemark.consensus.raft;

import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import io.tidemark.consensus.wire.Voters;
import io.tidemark.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Runs MicroRaft's tasks on a loop, in {@link FastTime}, except for two that {@link RaftEngine}
 * replaces.
 */
final class LoopExecutor implements RaftNodeExecutor {
  /** Two heartbeats in a row can be lost at this pace before a follower stands for election. */
  private static final Duration RESTING_HEARTBEAT = Duration.ofMillis(125);

  private final BooleanSupplier resting;
  private final Loop loop;
  private final Voters voters;
  private final RandomGenerator random;
  private final Runnable onCandidacy;

  LoopExecutor(
      Loop loop,
      Voters voters,
      RandomGenerator random,
      Runnable onCandidacy,
      BooleanSupplier resting) {
    this.resting = resting;
    this.loop = loop;
    this.voters = voters;
    this.random = random;
    this.onCandidacy = onCandidacy;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(withinEra(task));
  }

  @Override
  public void submit(Runnable task) {
    // A flush task would count the leader's own entries as durable before they are.
    if (!(task instanceof FlushTask)) {
      execute(task);
    }
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    long nanos = unit.toNanos(delay) / FastTime.SPEED;
    switch (task) {
      case LeaderElectionTimeoutTask _ -> onCandidacy.run();
      case HeartbeatTask _ when resting.getAsBoolean() ->
          loop.schedule(RESTING_HEARTBEAT.minusNanos(random.nextLong(nanos / 4)), withinEra(task));
      // Voters that started together would otherwise stand for election at the same moment.
      case PreVoteTimeoutTask _, HeartbeatTask _ ->
          loop.schedule(
              Duration.ofNanos(random.nextLong(nanos / 2, nanos * 3 / 2)), withinEra(task));
      default -> loop.schedule(Duration.ofNanos(nanos), withinEra(task));
    }
  }

  private Runnable withinEra(Runnable task) {
    return () -> {
      if (!voters.hasLeft()) {
        task.run();
      }
    };
  }
}

package io.tidemark.worker.backup;

import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.LoopPool;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.Shard;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Takes the leader's orders for backups, and answers them. It belongs to the control loop. */
public final class BackupUploads {
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(5);

  private final Platform platform;
  private final Loop control;
  private final LoopPool pool;
  private final IntFunction<@Nullable Shard> replicas;
  private final Map<Long, Ordered> ordered = new HashMap<>();

  private static final class Ordered {
    final BackupUpload upload;
    long heardNanos;
    ToCoordinator.@Nullable BackedUp answer;

    Ordered(BackupUpload upload) {
      this.upload = upload;
    }
  }

  /** Takes a way to the worker's replicas that is safe from any thread. */
  public BackupUploads(Platform platform, Loop control, IntFunction<@Nullable Shard> replicas) {
    this.platform = platform;
    this.control = control;
    this.replicas = replicas;
    pool = new LoopPool(platform, "backup");
  }

  public void receive(NodeId leader, ToWorker.BackUp order) {
    Ordered known = ordered.computeIfAbsent(order.id(), _ -> start(leader, order));
    known.heardNanos = platform.clock().nanos();
    if (known.answer != null) {
      platform.network().send(leader, Channel.COORDINATOR, known.answer);
    }
  }

  private Ordered start(NodeId leader, ToWorker.BackUp order) {
    Ordered started = new Ordered(new BackupUpload(platform, pool, order, replicas));
    started.upload.start(answer ->
        control.execute(() -> {
          started.answer = answer;
          platform.network().send(leader, Channel.COORDINATOR, answer);
        }));
    forgetWhenSilent(order.id(), started);
    return started;
  }

  private void forgetWhenSilent(long id, Ordered known) {
    control.schedule(
        LONGEST_SILENCE,
        () -> {
          if (platform.clock().nanos() - known.heardNanos < LONGEST_SILENCE.toNanos()) {
            forgetWhenSilent(id, known);
          } else {
            known.upload.cancel();
            ordered.remove(id);
          }
        });
  }
}

package io.tidemark.router;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.Relation;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Waits until all later queries see an event. A source's offsets may be past the event's because
 * they belong to an earlier topic of that name, so they count only with a sign that the source
 * still follows its topic. It belongs to the client's loop.
 */
final class OffsetWait {
  private static final Duration LEVEL = Duration.ofSeconds(1);

  private final Visibility visibility;
  private final String source;
  private final int partition;
  private final long offset;
  private @Nullable EpochSnapshot first;

  OffsetWait(Visibility visibility, String source, int partition, long offset) {
    this.visibility = visibility;
    this.source = source;
    this.partition = partition;
    this.offset = offset;
  }

  /** Cancel the result to stop waiting. */
  CompletableFuture<Void> start() {
    return visibility.await(this::isOver, null);
  }

  private boolean isOver(EpochSnapshot epoch) {
    first = Objects.requireNonNullElse(first, epoch);
    if (!epoch.contains(source, partition, offset)) {
      return false;
    }
    Relation.Source read = epoch.source(source);
    SourceProgress before = first.sources().get(read.id());
    SourceProgress now = requireNonNull(epoch.sources().get(read.id()));
    // By the leader's clock alone, since this node's may be wrong.
    long behindMillis = epoch.committed().wallMillis() - now.completeMillis();
    if (before == null
        || !Arrays.equals(before.offsets(), now.offsets())
        || now.completeMillis() > before.completeMillis()
        || read.paused()
        || behindMillis <= LEVEL.toMillis()) {
      return true;
    }
    if (epoch.heardNanos() - first.heardNanos() > Visibility.PATIENCE_NANOS) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          ("source \"%s\" has read past offset %d, but does not follow its topic now, so that may"
                  + " have been another event; see tidemark.sources")
              .formatted(source, offset));
    }
    return false;
  }
}

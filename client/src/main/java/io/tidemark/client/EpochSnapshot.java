package io.tidemark.client;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.plan.SystemRelations;
import io.tidemark.plan.ViewError;
import io.tidemark.plan.postgres.CatalogRows;
import io.tidemark.plan.postgres.CatalogSchema;
import io.tidemark.protocol.Origin;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.runtime.Codec;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Stamp;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A committed epoch, read through a gateway's connection to the cluster. */
final class EpochSnapshot implements Snapshot {
  private static final int MAX_SHARED_READS = 16;

  private record Asked(int shard, ByteBuffer request) {}

  private final Map<Asked, CompletableFuture<byte[]>> shared = new ConcurrentHashMap<>();
  private final ClusterClient client;
  private final EpochFeed.Heard heard;
  private final Stamp stamp;
  private final List<ViewError> errors;
  private final int shardCount;
  private final long heardNanos;
  private final @Nullable ShardReader[] readers;

  EpochSnapshot(ClusterClient client, EpochFeed.Heard heard, int shardCount) {
    this.client = client;
    this.heard = heard;
    this.stamp = heard.epoch().stamp();
    this.errors = ViewError.withSuspensions(heard.epoch().errors(), heard.catalog());
    this.shardCount = shardCount;
    this.readers = new ShardReader[shardCount];
    this.heardNanos = client.clock().nanos();
  }

  @Override
  public long epoch() {
    return stamp.epoch();
  }

  @Override
  public long timeMicros() {
    return heard.epoch().timeMicros();
  }

  @Override
  public Catalog catalog() {
    return heard.catalog();
  }

  @Override
  public List<ViewError> errors() {
    return errors;
  }

  @Override
  public Duration staleness(RelationId relation) {
    return switch (catalog().get(relation)) {
      case Relation.View view ->
          view.reads().stream()
              .map(this::staleness)
              .max(Comparator.naturalOrder())
              .orElse(Duration.ZERO);
      case Relation.Source source when source.id().value() >= Catalog.FIRST_USER_ID -> {
        SourceProgress progress = heard.epoch().sources().get(relation);
        // Whichever clock is ahead counts, so that skew can refuse a fresh read but not pass a
        // stale one.
        long nowMillis =
            Math.max(
                client.clock().wallMillis(),
                heard.epoch().wallMillis() + (client.clock().nanos() - heardNanos) / 1_000_000);
        yield Duration.ofMillis(
            nowMillis - (progress == null ? 0 : Math.max(0, progress.completeMillis())));
      }
      default -> Duration.ZERO;
    };
  }

  @Override
  public CompletableFuture<Batch> rows(Relation.Virtual table) {
    if (table.id().equals(SystemRelations.SOURCE_OFFSETS.id())) {
      return CompletableFuture.completedFuture(SystemRows.sourceOffsets(heard.epoch(), catalog()));
    }
    if (table.id().equals(SystemRelations.VIEW_OFFSETS.id())) {
      return CompletableFuture.completedFuture(HistoryRows.viewOffsets(heard.epoch(), catalog()));
    }
    if (table.id().equals(SystemRelations.SOURCE_GAPS.id())) {
      return CompletableFuture.completedFuture(HistoryRows.sourceGaps(catalog()));
    }
    if (CatalogSchema.find(table.id()).isPresent()) {
      return CompletableFuture.completedFuture(CatalogRows.of(table, catalog()));
    }
    return DefinitionRows.of(table, this)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> client.report().thenApply(report -> SystemRows.of(table, report)));
  }

  @Override
  public byte[] origin() {
    return Codec.encode(new Origin(shardCount, heard.epoch(), catalog()));
  }

  @Override
  public Hold hold() {
    return client.hold(epoch());
  }

  @Override
  public int shardCount() {
    return shardCount;
  }

  @Override
  public @Nullable ShardReader local(int shard) {
    // A race only makes a second reader.
    ShardReader reader = readers[shard];
    if (reader == null) {
      reader = client.localShards().snapshot(shard, stamp);
      readers[shard] = reader;
    }
    return reader;
  }

  @Override
  public CompletableFuture<byte[]> read(int shard, byte[] request, boolean bulk) {
    return bulk
        ? client.reads().read(stamp, shard, request, true)
        : client.batches().read(stamp, shard, request);
  }

  @Override
  public CompletableFuture<byte[]> readShared(int shard, byte[] request) {
    Asked asked = new Asked(shard, ByteBuffer.wrap(request));
    CompletableFuture<byte[]> answer = shared.get(asked);
    if (answer == null || answer.isCompletedExceptionally()) {
      answer = client.reads().read(stamp, shard, request, false);
      if (shared.size() < MAX_SHARED_READS) {
        shared.put(asked, answer);
      }
    }
    // One query's cancel must not reach the others.
    return answer.copy();
  }

  /** Returns the epochs that users had pinned when this one was announced. */
  List<Long> pinned() {
    return heard.pinned();
  }

  Map<RelationId, SourceProgress> sources() {
    return heard.epoch().sources();
  }

  /** Returns whether the tables hold an event. */
  boolean contains(String source, int partition, long offset) {
    Relation relation =
        catalog()
            .find(source)
            .filter(Relation.Source.class::isInstance)
            .orElseThrow(() ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE, "source \"%s\" does not exist".formatted(source)));
    if (partition < 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "there is no partition " + partition);
    }
    SourceProgress progress = heard.epoch().sources().get(relation.id());
    return progress != null
        && partition < progress.offsets().length
        && progress.offsets()[partition] > offset;
  }
}

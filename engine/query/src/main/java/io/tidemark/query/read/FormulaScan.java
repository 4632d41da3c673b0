package io.tidemark.query.read;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.layout.GroupReader;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.runner.StoredRows;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.query.ShardAccess;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.WorkLimit;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Counts the groups of a view for which a formula over their totals fails. Only reads compute those
 * formulas, so no operator can count them. It takes one step at a time, each at any epoch.
 */
public final class FormulaScan {
  private static final int GROUPS_PER_STEP = 16_384;
  private static final int GROUPS_PER_BATCH = 512;
  private static final int BYTES_PER_GROUP = 128;
  private static final int COST_OF_A_REQUEST = 200;

  private final RelationId view;
  private final byte[] definition;
  private final Deque<int[]> shardsLeft;
  private byte @Nullable [] after;
  private long cost;
  private long failing;

  /** Takes a layout that has fallible formulas, and the least catalog from which it follows. */
  public FormulaScan(StoredLayout layout, Catalog catalog, ShardAccess access) {
    view = layout.relation().id();
    definition = Codec.encode(catalog);
    shardsLeft = new ArrayDeque<>(Shards.byWorker(access, Shards.of(layout, access)));
  }

  public boolean isOver() {
    return shardsLeft.isEmpty();
  }

  /** Returns the work so far, of which an ordinary group takes 1. */
  public long cost() {
    return cost;
  }

  public long failing() {
    return failing;
  }

  /** Looks at some more groups. Nothing else may be called until that has ended. */
  public CompletableFuture<Void> step(ShardAccess access) {
    int[] shards = shardsLeft.getFirst();
    byte[] request =
        RequestKind.COUNT_FAILING
            .begin()
            .writeBytes(definition)
            .writeLong(view.value())
            .writeInts(shards)
            .writeBytes(after)
            .toBytes();
    return access
        .read(shards[0], request, true)
        .thenAccept(bytes -> {
          WireReader answer = new WireReader(bytes);
          int finished = answer.readInt();
          shardsLeft.removeFirst();
          if (finished < shards.length) {
            shardsLeft.addFirst(Arrays.copyOfRange(shards, finished, shards.length));
          }
          after = answer.readOptionalBytes();
          cost += COST_OF_A_REQUEST + answer.readLong();
          failing += answer.readLong();
        });
  }

  /** Answers a request whose kind has been read. It stops before a shard that is not here. */
  public static byte[] serve(
      WireReader request,
      ShardReader first,
      IntFunction<@Nullable ShardReader> others,
      WorkLimit time) {
    Catalog catalog = Codec.decode(request.readBytes(), Catalog.class);
    StoredLayout layout = StoredLayouts.of(catalog, new RelationId(request.readInt()));
    int[] shards = request.readInts();
    byte[] after = request.readOptionalBytes();
    GroupReader reader = (GroupReader) StoredRows.of(layout).reader();
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    int finished = 0;
    long groups = 0;
    long failing = 0;
    ShardReader shard = first;
    do {
      // The batches grow from a single group, since a formula may be costly.
      int batch = Math.clamp(groups, 1, GROUPS_PER_BATCH);
      boolean more = shard.scanPage(layout.table(), KeyRange.ALL, after, batch, keys, values);
      // A wide group counts as many, or each asker would read a view of a few such groups whole.
      groups += Math.max(keys.size, ((long) keys.used + values.used) / BYTES_PER_GROUP);
      failing += keys.size == 0 ? 0 : reader.countFailingFormulas(keys, values);
      after = more ? keys.bytes(keys.size - 1) : null;
      if (!more) {
        finished++;
        shard = finished < shards.length ? others.apply(shards[finished]) : null;
      }
    } while (shard != null && groups < GROUPS_PER_STEP && !time.isReached());
    return new WireWriter()
        .writeLong(finished)
        .writeBytes(after)
        .writeLong(time.isReached() ? GROUPS_PER_STEP : groups)
        .writeLong(failing)
        .toBytes();
  }
}

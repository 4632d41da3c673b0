package io.tidemark.query;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.storage.EpochGone;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Shows a query some tables as earlier epochs have them, and the rest as its own does. It shares
 * nothing with other queries, since caches go by when the stored rows last changed.
 */
public record EarlierRows(ShardAccess later, Map<TableId, Long> epochs) implements ShardAccess {
  /** Does so for one relation. */
  public static EarlierRows of(
      ShardAccess later, Catalog catalog, RelationId relation, long epoch) {
    return new EarlierRows(later, Map.of(StoredLayouts.of(catalog, relation).table(), epoch));
  }

  /** Reads the head of a request, and returns what it makes of a replica's reader. */
  public static UnaryOperator<ShardReader> readFrom(WireReader in) {
    Map<TableId, Long> epochs = readEpochs(in);
    return shard -> EarlierReader.of(shard, epochs);
  }

  static Map<TableId, Long> readEpochs(WireReader in) {
    Map<TableId, Long> epochs = new HashMap<>();
    for (int count = in.readInt(); count > 0; count--) {
      epochs.put(in.readTable(), in.readLong());
    }
    return epochs;
  }

  static void writeEpochs(Map<TableId, Long> epochs, WireWriter out) {
    out.writeLong(epochs.size());
    epochs.forEach((table, epoch) -> out.writeTable(table).writeLong(epoch));
  }

  private byte[] wrap(byte[] request) {
    WireWriter out = RequestKind.READ_EARLIER.begin();
    writeEpochs(epochs, out);
    return out.writeBytes(request).toBytes();
  }

  @Override
  public QueryMemory memory() {
    return later.memory();
  }

  @Override
  public int shardCount() {
    return later.shardCount();
  }

  @Override
  public @Nullable ShardReader local(int shard) {
    ShardReader reader = later.local(shard);
    try {
      return reader == null ? null : EarlierReader.of(reader, epochs);
    } catch (EpochGone _) {
      return null;
    }
  }

  @Override
  public Object workerOf(int shard) {
    return later.workerOf(shard);
  }

  @Override
  public CompletableFuture<byte[]> read(int shard, byte[] request, boolean bulk) {
    return later.read(shard, wrap(request), bulk);
  }

  @Override
  public CompletableFuture<byte[]> readAtWorker(int shard, byte[] request) {
    return later.readAtWorker(shard, wrap(request));
  }

  @Override
  public Scan startScan() {
    Scan scan = later.startScan();
    return new Scan() {
      @Override
      public CompletableFuture<byte[]> read(int shard, byte[] request) {
        return scan.read(shard, wrap(request));
      }

      @Override
      public boolean isLarge() {
        return scan.isLarge();
      }

      @Override
      public void close() {
        scan.close();
      }
    };
  }
}

package io.tidemark.query;

import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.storage.node.BulkLoader;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import java.util.Comparator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All of a shard's tables, operators' state included, in pages. A page holds the position of the
 * next, a table, keys and values. Positions depend on the rows alone, so any copy can go on from
 * one.
 */
public final class BackupPages {
  private static final int PAGE_BYTES = 256 << 10;
  private static final int ROWS_PER_SCAN = 128;
  private static final Comparator<TableId> ORDER =
      Comparator.comparing(TableId::relation)
          .thenComparingInt(TableId::part)
          .thenComparing(TableId::ordered);
  private static final TableId FIRST = new TableId(new RelationId(0), Integer.MIN_VALUE, false);

  private BackupPages() {}

  /** Asks for the page at a position, which is empty for the first. */
  public static byte[] request(byte[] position) {
    return RequestKind.BACKUP_PAGE
        .begin()
        .writeBytes(position.length == 0 ? position(FIRST, null) : position)
        .toBytes();
  }

  /** Returns the position of the page after this one, or null if it is the last. */
  public static byte @Nullable [] next(byte[] page) {
    return new WireReader(page).readOptionalBytes();
  }

  /** Puts a page's rows into a shard. */
  public static void load(byte[] page, BulkLoader.Sink shard) {
    WireReader in = new WireReader(page);
    var _ = in.readOptionalBytes();
    TableId table = in.readTable();
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    in.readVector(keys);
    in.readVector(values);
    shard.add(table, keys, values);
  }

  /** Hands over all pages of a shard that is at hand. */
  public static void forEach(ShardReader shard, Consumer<byte[]> pages) {
    for (byte[] position = position(FIRST, null); position != null; ) {
      byte[] page = pageAt(new WireReader(position), shard);
      pages.accept(page);
      position = next(page);
    }
  }

  public static byte[] serve(WireReader request, ShardReader shard) {
    return pageAt(new WireReader(request.readBytes()), shard);
  }

  private static byte[] pageAt(WireReader position, ShardReader shard) {
    TableId table = position.readTable();
    byte[] after = position.readOptionalBytes();
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    BytesVector someKeys = new BytesVector();
    BytesVector someValues = new BytesVector();
    long bytes = 0;
    boolean more;
    do {
      more = shard.scanPage(table, KeyRange.ALL, after, ROWS_PER_SCAN, someKeys, someValues);
      for (int row = 0; row < someKeys.size; row++) {
        keys.addFrom(someKeys, row);
        values.addFrom(someValues, row);
        bytes += 2 + someKeys.lengths[row] + someValues.lengths[row];
      }
      after = someKeys.size == 0 ? after : keys.bytes(keys.size - 1);
    } while (more && bytes < PAGE_BYTES);
    byte[] next =
        more
            ? position(table, after)
            : shard.tables().stream()
                .filter(other -> ORDER.compare(other, table) > 0)
                .min(ORDER)
                .map(other -> position(other, null))
                .orElse(null);
    return new WireWriter()
        .writeBytes(next)
        .writeTable(table)
        .writeVector(keys, 0)
        .writeVector(values, 0)
        .toBytes();
  }

  private static byte[] position(TableId table, byte @Nullable [] after) {
    return new WireWriter().writeTable(table).writeBytes(after).toBytes();
  }
}

package io.tidemark.query;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.storage.node.BulkLoader;
import io.tidemark.storage.table.ScanOrder;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All of a shard's tables, operators' state included, in pages. A page holds the position of the
 * next, a table, keys and values. Positions depend on the rows alone, so any copy can go on from
 * one.
 *
 * <p>A table that queries read at an earlier epoch has that epoch's values too, after its own.
 * Either is NULL where only the other epoch has the key.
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

  /** Returns the tables that hold some relations' rows, each with its relation's epoch. */
  public static Map<TableId, Long> tablesOf(Map<RelationId, Long> epochs, Catalog catalog) {
    Map<TableId, Long> tables = new LinkedHashMap<>();
    epochs.forEach((relation, epoch) -> {
      if (catalog.find(relation).isPresent()) {
        TableId table = StoredLayouts.of(catalog, relation).table();
        (table.inRuns() ? List.of(table.pages(), table.longRows()) : List.of(table))
            .forEach(each -> tables.put(each, epoch));
      }
    });
    return tables;
  }

  /**
   * Asks for the page at a position, which is empty for the first.
   *
   * @param earlier the tables that are read at earlier epochs
   */
  public static byte[] request(byte[] position, Map<TableId, Long> earlier) {
    WireWriter out = RequestKind.BACKUP_PAGE.begin();
    EarlierRows.writeEpochs(earlier, out);
    return out.writeBytes(position.length == 0 ? position(FIRST, null) : position).toBytes();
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
    BytesVector earlier = null;
    if (in.hasMore()) {
      earlier = new BytesVector();
      in.readVector(earlier);
    }
    shard.add(table, keys, values, earlier);
  }

  /** Hands over all pages of a shard that is at hand. */
  public static void forEach(
      ShardReader shard, Map<TableId, Long> earlier, Consumer<byte[]> pages) {
    for (byte[] position = position(FIRST, null); position != null; ) {
      byte[] page = pageAt(new WireReader(position), shard, earlier);
      pages.accept(page);
      position = next(page);
    }
  }

  public static byte[] serve(WireReader request, ShardReader shard) {
    Map<TableId, Long> earlier = EarlierRows.readEpochs(request);
    return pageAt(new WireReader(request.readBytes()), shard, earlier);
  }

  private static byte[] pageAt(WireReader position, ShardReader shard, Map<TableId, Long> earlier) {
    TableId table = position.readTable();
    byte[] after = position.readOptionalBytes();
    Long epoch = earlier.get(table);
    Scan own = new Scan(shard, table, after);
    Scan prior = epoch == null ? null : new Scan(shard.at(epoch), table, after);
    Comparator<byte[]> order = ScanOrder.of(table);
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    BytesVector priorValues = new BytesVector();
    BooleanSupplier more = () -> own.hasRow() || (prior != null && prior.hasRow());
    while (more.getAsBoolean()
        && 2L * keys.size + keys.used + values.used + priorValues.used < PAGE_BYTES) {
      int sign =
          prior == null || !prior.hasRow()
              ? -1
              : own.hasRow() ? order.compare(own.key(), prior.key()) : 1;
      (prior == null || sign <= 0 ? own : prior).addKeyTo(keys);
      own.addValueTo(values, sign <= 0);
      if (prior != null) {
        prior.addValueTo(priorValues, sign >= 0);
      }
    }
    byte[] next =
        more.getAsBoolean()
            ? position(table, keys.bytes(keys.size - 1))
            : shard.tables().stream()
                .filter(other -> ORDER.compare(other, table) > 0)
                .min(ORDER)
                .map(other -> position(other, null))
                .orElse(null);
    WireWriter page =
        new WireWriter()
            .writeBytes(next)
            .writeTable(table)
            .writeVector(keys, 0)
            .writeVector(values, 0);
    return (prior == null ? page : page.writeVector(priorValues, 0)).toBytes();
  }

  /** Goes through one epoch's rows of a table. */
  private static final class Scan {
    private final ShardReader shard;
    private final TableId table;
    private final BytesVector keys = new BytesVector();
    private final BytesVector values = new BytesVector();
    private boolean more;
    private int row;

    Scan(ShardReader shard, TableId table, byte @Nullable [] after) {
      this.shard = shard;
      this.table = table;
      fetch(after);
    }

    private void fetch(byte @Nullable [] after) {
      more = shard.scanPage(table, KeyRange.ALL, after, ROWS_PER_SCAN, keys, values);
      row = 0;
    }

    boolean hasRow() {
      if (row == keys.size && more) {
        fetch(keys.bytes(row - 1));
      }
      return row < keys.size;
    }

    byte[] key() {
      return keys.bytes(row);
    }

    void addKeyTo(BytesVector into) {
      into.addFrom(keys, row);
    }

    /** Adds its value and moves on if it has the key at hand, and otherwise adds NULL. */
    void addValueTo(BytesVector into, boolean hasKey) {
      if (hasKey) {
        into.addFrom(values, row++);
      } else {
        into.addNull();
      }
    }
  }

  private static byte[] position(TableId table, byte @Nullable [] after) {
    return new WireWriter().writeTable(table).writeBytes(after).toBytes();
  }
}

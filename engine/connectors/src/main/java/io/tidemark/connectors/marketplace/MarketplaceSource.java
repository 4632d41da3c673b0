package io.tidemark.connectors.marketplace;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceMonitor.Found;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.SourceType;
import io.tidemark.connectors.marketplace.Marketplace.Population;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A source that is one stream of a generated marketplace.
 *
 * @param fields what each of the source's columns holds
 * @param maxEvents the length at which the stream ends
 */
public record MarketplaceSource(
    RelationId relation,
    Marketplace marketplace,
    EventStream stream,
    List<EventField> fields,
    List<SqlType> types,
    long maxEvents,
    String identity)
    implements SourceType {
  private static final long MAX_RATE = 1_000_000_000;
  private static final int MAX_PARTITIONS = 4096;

  /** Reads the options and checks the columns against the stream's fields. */
  public static MarketplaceSource of(Relation.Source source, SourceOptions options) {
    List<Column> columns = source.columns();
    EventStream stream =
        EventStream.named(options.text("stream"))
            .orElseThrow(() -> options.invalid("stream", "orders, carts or stock_moves"));
    long seed = options.number("seed", 0, Long.MIN_VALUE, Long.MAX_VALUE);
    Schedule schedule =
        new Schedule(
            options.instantMillis("start"),
            options.number("rate", 10_000, 1, MAX_RATE),
            (int) options.number("partitions", 8, 1, MAX_PARTITIONS));
    Population population =
        new Population(
            keys(options, "items", Population.FULL.items()),
            keys(options, "sellers", Population.FULL.sellers()),
            keys(options, "buyers", Population.FULL.buyers()));
    return new MarketplaceSource(
        source.id(),
        new Marketplace(seed, schedule, population),
        stream,
        columns.stream().map(column -> fieldOf(stream, column)).toList(),
        columns.stream().map(Column::type).toList(),
        options.number("events", Long.MAX_VALUE, 0, Long.MAX_VALUE),
        "%s/%d/%d".formatted(stream.sqlName(), seed, schedule.startMillis()));
  }

  @Override
  public SourceMonitor monitor(Surroundings surroundings) {
    return new SourceMonitor() {
      @Override
      public Finding latest() {
        long nowMillis = surroundings.clock().wallMillis();
        long[] ends = new long[marketplace.schedule().partitions()];
        Arrays.setAll(ends, partition -> endOffset(partition, nowMillis));
        return new Found(identity, new long[ends.length], ends, nowMillis);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public SourceReader reader(Surroundings surroundings, WantedColumns read) {
    BitSet columns = read.columns();
    return new MarketplaceReader(this, columns, surroundings.clock());
  }

  long endOffset(int partition, long millis) {
    Schedule schedule = marketplace.schedule();
    return Math.min(
        schedule.endOffset(stream, partition, millis), schedule.offsetAfter(partition, maxEvents));
  }

  private static int keys(SourceOptions options, String name, int fallback) {
    return (int) options.number(name, fallback, 1, Population.MAX_KEYS);
  }

  private static EventField fieldOf(EventStream stream, Column column) {
    EventField field =
        stream.fields().stream()
            .filter(candidate -> candidate.sqlName().equals(column.name()))
            .findFirst()
            .orElseThrow(() -> noSuchField(stream, column));
    if (!holds(column.type(), field.form())) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" must have the type %s".formatted(column.name(), usualType(field.form())));
    }
    return field;
  }

  private static SqlException noSuchField(EventStream stream, Column column) {
    List<String> names = stream.fields().stream().map(EventField::sqlName).toList();
    return new SqlException(
        SqlState.UNDEFINED_COLUMN,
        "stream %s has no field \"%s\"; it has %s"
            .formatted(stream.sqlName(), column.name(), String.join(", ", names)));
  }

  private static boolean holds(SqlType type, EventField.Form form) {
    return switch (form) {
      case NUMBER -> type.equals(SqlType.INTEGER) || type.equals(SqlType.BIGINT);
      case LARGE_NUMBER -> type.equals(SqlType.BIGINT);
      case MILLIS -> type.equals(SqlType.TIMESTAMPTZ);
      case CENTS ->
          type.equals(SqlType.NUMERIC)
              || (type.kind() == SqlType.Kind.NUMERIC
                  && type.scale() == 2
                  && type.precision() >= 6);
      case WORD, HEX -> type.equals(SqlType.TEXT);
    };
  }

  private static String usualType(EventField.Form form) {
    return switch (form) {
      case NUMBER -> "integer or bigint";
      case LARGE_NUMBER -> "bigint";
      case MILLIS -> "timestamptz";
      case CENTS -> "numeric(12, 2)";
      case WORD, HEX -> "text";
    };
  }
}

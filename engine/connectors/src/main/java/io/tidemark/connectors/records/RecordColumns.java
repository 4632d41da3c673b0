package io.tidemark.connectors.records;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.decoding.ArrayFields;
import io.tidemark.connectors.json.KeyDecoder;
import io.tidemark.connectors.json.RegistryHeader;
import io.tidemark.connectors.json.ValueParser;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds, to the rows of another decoder, the columns that hold a record's key, time, headers and
 * place in the log.
 */
final class RecordColumns implements RecordDecoder {
  /** What a column may hold. Each is named by an option, such as {@code offset_column}. */
  enum Part {
    KEY,
    PARTITION(SqlType.INTEGER, SqlType.BIGINT),
    OFFSET(SqlType.BIGINT),
    TIMESTAMP(SqlType.TIMESTAMPTZ),
    HEADERS(SqlType.JSONB);

    /** Empty if the column may have any. */
    @SuppressWarnings("ImmutableEnumChecker")
    private final List<SqlType> types;

    Part(SqlType... types) {
      this.types = List.of(types);
    }
  }

  private static final long END_OF_9999_MILLIS =
      Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

  private final Map<Integer, Part> parts;
  private final @Nullable Column keyColumn;
  private final RecordDecoder fields;
  private final KeyDecoder keys;
  private final boolean upserts;
  private final LongVector partitions = new LongVector();
  private final LongVector offsets = new LongVector();

  // Null unless a column holds them.
  private final @Nullable LongVector times;
  private final @Nullable Vector headers;

  /**
   * Of the records since the last flush. The other decoder may reject one long after it took it.
   */
  private final BitSet rejected = new BitSet();

  RecordColumns(
      List<Column> columns,
      Map<Integer, Part> parts,
      KeyDecoder.Style keyStyle,
      ValueParser parser,
      boolean upserts,
      RecordDecoder fields) {
    this.upserts = upserts;
    this.parts = parts;
    this.fields = fields;
    times = parts.containsValue(Part.TIMESTAMP) ? new LongVector() : null;
    headers = parts.containsValue(Part.HEADERS) ? Vector.of(SqlType.JSONB) : null;
    keyColumn =
        parts.keySet().stream()
            .filter(column -> parts.get(column) == Part.KEY)
            .map(columns::get)
            .findAny()
            .orElse(null);
    keys =
        new KeyDecoder(keyColumn == null ? List.of() : List.of(keyColumn), false, keyStyle, parser);
  }

  /** Returns what the options put into which column, in the columns' order. */
  static Map<Integer, Part> parts(
      List<Column> columns, List<Integer> primaryKey, SourceOptions options) {
    Map<Integer, Part> parts = new TreeMap<>();
    List<String> names = columns.stream().map(Column::name).toList();
    for (Part part : Part.values()) {
      String option = part.name().toLowerCase(Locale.ROOT) + "_column";
      options
          .optionalText(option)
          .map(names::indexOf)
          .ifPresent(column -> {
            if (column < 0 || primaryKey.contains(column) || parts.put(column, part) != null) {
              throw options.invalid(option, "a column of its own, outside the primary key");
            }
            if (!part.types.isEmpty() && !part.types.contains(columns.get(column).type())) {
              throw options.invalid(
                  option, "a column of type " + TypeNames.of(part.types.getFirst()));
            }
          });
    }
    return parts;
  }

  @Override
  public boolean isReadyFor(RawRecord record) {
    return fields.isReadyFor(record);
  }

  @Override
  public int spelledBytes(RawRecord record) {
    return fields.spelledBytes(record);
  }

  @Override
  public void addUnread(int partition, RawRecord record) {
    if (upserts) {
      if (keyColumn != null) {
        var _ = keys.add(record.bytes, 0, -1, false);
      }
      if (headers != null) {
        headers.addNull();
      }
      addPlace(partition, record);
      fields.addUnread(partition, record);
    }
  }

  @Override
  public @Nullable String reasonToStopReplay(RawRecord record) {
    return fields.reasonToStopReplay(record);
  }

  @Override
  public @Nullable String reasonToStop(RawRecord record) {
    return fields.reasonToStop(record);
  }

  @Override
  public boolean mayStopAtChange(RawRecord record, ArrayFields arrays, boolean hasAddedFields) {
    return fields.mayStopAtChange(record, arrays, hasAddedFields);
  }

  @Override
  public boolean hasDoubtedStrings(RawRecord record) {
    return fields.hasDoubtedStrings(record);
  }

  @Override
  public Optional<String> obstacle() {
    return fields.obstacle();
  }

  @Override
  public void add(int partition, RawRecord record, SourceReader.Sink sink) {
    String problem = addKeyAndHeaders(record);
    if (problem != null) {
      settle(partition, record, sink);
      sink.rejected(partition, record.offset, problem, record.copyOfValue());
      addUnread(partition, record);
      return;
    }
    addPlace(partition, record);
    fields.add(partition, record, new Noting(sink));
  }

  /** Returns null, or adds nothing and returns why some part of the record cannot be read. */
  private @Nullable String addKeyAndHeaders(RawRecord record) {
    if (times != null && record.timeMillis > END_OF_9999_MILLIS) {
      return "the record's time of %d ms lies after the year 9999".formatted(record.timeMillis);
    }
    String problem = keyColumn == null ? null : addKey(record, keys);
    if (problem == null && headers != null) {
      try {
        TextFormat.parse(SqlType.JSONB, HeadersJson.of(record.inLog()), headers);
      } catch (SqlException e) {
        keys.keepFirst(offsets.size);
        return e.getMessage();
      }
    }
    return problem;
  }

  private void addPlace(int partition, RawRecord record) {
    partitions.add(partition);
    offsets.add(record.offset);
    if (times != null && record.timeMillis >= 0 && record.timeMillis <= END_OF_9999_MILLIS) {
      times.add(TimeUnit.MILLISECONDS.toMicros(record.timeMillis));
    } else if (times != null) {
      times.addNull();
    }
  }

  @Override
  public void settle(int partition, RawRecord record, SourceReader.Sink sink) {
    fields.settle(partition, record, new Noting(sink));
  }

  @Override
  public int size() {
    return fields.size();
  }

  @Override
  public void flush(Consumer<Batch> receiver) {
    try {
      fields.flush(rows -> receiver.accept(withParts(rows)));
    } finally {
      keys.clear();
      Stream.of(partitions, offsets, times, headers)
          .filter(Objects::nonNull)
          .forEach(Vector::clear);
      rejected.clear();
    }
  }

  /** Adds a record's key and returns null, or returns why it cannot be read. */
  static @Nullable String addKey(RawRecord record, KeyDecoder keys) {
    int valueEnd = record.valueStart + record.valueLength;
    boolean bareValue =
        record.valueLength >= 0
            && !RegistryHeader.starts(record.bytes, record.valueStart, valueEnd);
    String problem = keys.add(record.bytes, record.keyStart, record.keyLength, bareValue);
    return problem == null ? null : "the record's key: " + problem;
  }

  /** Returns the record of each row. An upsert's rows name theirs, which may have made two. */
  private int[] recordsOf(Batch rows) {
    if (!upserts) {
      return IntStream.range(0, offsets.size).filter(record -> !rejected.get(record)).toArray();
    }
    int first = rows.columns().length - Upserts.RECORD_TYPES.size();
    long[] rowPartitions = ((LongVector) rows.column(first + Upserts.PARTITION)).values;
    long[] rowOffsets = ((LongVector) rows.column(first + Upserts.OFFSET)).values;
    int[] records = new int[rows.size()];
    int record = 0;
    for (int row = 0; row < records.length; row++) {
      while (offsets.values[record] != rowOffsets[row]
          || partitions.values[record] != rowPartitions[row]) {
        record++;
      }
      records[row] = record;
    }
    return records;
  }

  private Batch withParts(Batch rows) {
    int[] kept = recordsOf(rows);
    List<Vector> all = new ArrayList<>(Arrays.asList(rows.columns()));
    parts.forEach((column, part) -> {
      Vector values =
          Vector.of(part == Part.KEY ? requireNonNull(keyColumn).type() : part.types.getFirst());
      values.gather(
          switch (part) {
            case KEY -> keys.column(0);
            case PARTITION -> partitions;
            case OFFSET -> offsets;
            case TIMESTAMP -> requireNonNull(times);
            case HEADERS -> requireNonNull(headers);
          },
          kept,
          kept.length);
      all.add(column, values);
    });
    if (upserts) {
      int leftOut = all.size() - Upserts.RECORD_TYPES.size() + Upserts.LEFT_OUT;
      all.set(leftOut, amongAllColumns((BytesVector) all.get(leftOut), rows.size()));
    }
    return new Batch(all.toArray(Vector[]::new), rows.size());
  }

  /** Renumbers each row's set of fields, which the other decoder counted without the parts. */
  private BytesVector amongAllColumns(BytesVector sets, int rows) {
    BytesVector renumbered = new BytesVector();
    for (int row = 0; row < rows; row++) {
      if (sets.isNull(row)) {
        renumbered.addNull();
      } else {
        BitSet columns = new BitSet();
        BitSet.valueOf(sets.bytes(row)).stream().map(this::columnOf).forEach(columns::set);
        renumbered.add(columns.toByteArray());
      }
    }
    return renumbered;
  }

  private int columnOf(int field) {
    return IntStream.iterate(0, column -> column + 1)
        .filter(column -> !parts.containsKey(column))
        .skip(field)
        .findFirst()
        .orElseThrow();
  }

  /** Notes which records the other decoder rejects. */
  private final class Noting implements SourceReader.Sink {
    private final SourceReader.Sink sink;

    Noting(SourceReader.Sink sink) {
      this.sink = sink;
    }

    @Override
    public void events(Batch rows) {
      sink.events(rows);
    }

    @Override
    public void rejected(int partition, long offset, String reason, byte[] payload) {
      int record = offsets.size - 1;
      while (offsets.values[record] != offset || partitions.values[record] != partition) {
        record--;
      }
      rejected.set(record);
      sink.rejected(partition, offset, reason, payload);
    }
  }
}

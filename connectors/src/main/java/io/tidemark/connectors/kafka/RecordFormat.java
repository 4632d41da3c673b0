package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.avro.Registry;
import io.tidemark.connectors.avro.RegistryMonitor;
import io.tidemark.connectors.avro.Schemas;
import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.runtime.Clock;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How a source's records become rows. */
final class RecordFormat {
  private final List<Column> columns;
  private final Map<Integer, RecordColumns.Part> parts;

  /** The columns that come from a record's value. */
  private final List<Integer> fields;

  private final List<Integer> primaryKey;
  private final @Nullable Registry registry;
  private final boolean avroKeys;

  RecordFormat(List<Column> columns, List<Integer> primaryKey, SourceOptions options) {
    String format = options.text("format");
    if (!format.equals("json") && !format.equals("avro")) {
      throw SqlException.unsupported("format = '" + format + "'");
    }
    JsonDecoder.check(columns);
    this.columns = columns;
    parts = RecordColumns.parts(columns, primaryKey, options);
    fields =
        IntStream.range(0, columns.size())
            .boxed()
            .filter(column -> !parts.containsKey(column))
            .toList();
    this.primaryKey = primaryKey.stream().map(fields::indexOf).toList();
    registry = format.equals("avro") ? new Registry(options) : null;
    avroKeys =
        registry != null
            && !primaryKey.isEmpty()
            && options.choice("key_format", "avro", "text").equals("avro");
  }

  RecordDecoder decoder(BitSet wanted, Clock clock) {
    List<Column> read = fields.stream().map(columns::get).toList();
    BitSet wantedFields = new BitSet();
    IntStream.range(0, fields.size()).forEach(i -> wantedFields.set(i, wanted.get(fields.get(i))));
    RecordDecoder decoder =
        primaryKey.isEmpty()
            ? new RecordDecoder.Appending(new JsonDecoder(read, wantedFields))
            : new UpsertDecoder(read, primaryKey);
    if (registry != null) {
      SqlType keyType = primaryKey.size() == 1 ? read.get(primaryKey.getFirst()).type() : null;
      decoder = new AvroDecoder(new Schemas(registry, clock), read, avroKeys, keyType, decoder);
    }
    return parts.isEmpty() ? decoder : new RecordColumns(columns, parts, decoder);
  }

  /** Returns a monitor that also watches whatever else the format needs. */
  SourceMonitor watching(SourceMonitor brokers, Clock clock) {
    return registry == null ? brokers : new RegistryMonitor(brokers, registry, clock);
  }
}

package io.tidemark.connectors.records;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.tidemark.connectors.SchemaSurvey;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.avro.AvroLanguage;
import io.tidemark.connectors.avro.AvroToJson;
import io.tidemark.connectors.decoding.Ambiguities;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.OnDoubt;
import io.tidemark.connectors.decoding.ReadFields;
import io.tidemark.connectors.json.BareRows;
import io.tidemark.connectors.json.ChangeEvents;
import io.tidemark.connectors.json.HiddenDefaults;
import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.connectors.json.KeyDecoder;
import io.tidemark.connectors.json.ValueParser;
import io.tidemark.connectors.protobuf.MessageJudge;
import io.tidemark.connectors.protobuf.MessageRows;
import io.tidemark.connectors.protobuf.ProtobufLanguage;
import io.tidemark.connectors.protobuf.ProtobufToJson;
import io.tidemark.connectors.registry.ColumnAliases;
import io.tidemark.connectors.registry.LateRenames;
import io.tidemark.connectors.registry.NamedSchemas;
import io.tidemark.connectors.registry.RegistryMonitor;
import io.tidemark.connectors.registry.RegistrySurvey;
import io.tidemark.connectors.registry.RenamedFields;
import io.tidemark.connectors.registry.SchemaLanguage;
import io.tidemark.connectors.registry.SchemaLookups;
import io.tidemark.connectors.registry.SchemaRegistry;
import io.tidemark.connectors.registry.SchemaShelf;
import io.tidemark.connectors.registry.Schemas;
import io.tidemark.connectors.registry.UnfilledNotes;
import io.tidemark.connectors.topic.TopicMonitor;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.FormerLengths;
import io.tidemark.plan.catalog.KeyOrder;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.DecodingNotes;
import io.tidemark.plan.source.DecodingVersion;
import io.tidemark.plan.source.UnfilledColumn;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.plan.source.WantedColumns.Field;
import io.tidemark.runtime.Clock;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a source's records become rows. */
public final class SourceFormat {
  public final ErrorPolicy errors;
  private final FormerLengths lengths;

  private final Relation.Source source;
  private final List<Column> columns;
  private final Map<Integer, RecordColumns.Part> parts;

  /** The columns that come from a record's value. */
  private final List<Integer> fields;

  private final List<Integer> primaryKey;
  private final @Nullable SchemaRegistry registry;
  private final boolean isProtobuf;

  /** The type that Protobuf values must have, or null for any. */
  private final @Nullable String messageName;

  private final boolean debezium;
  private final boolean stopsAtTruncate;
  private final ValueParser parser;
  private final ColumnAliases aliases;
  private final LateRenames renames;
  private final boolean isReviewed;

  /** Whether it has listed the renames in its subject's versions. */
  private final boolean knowsAllRenames;

  /** The column that {@code key_column} names. */
  private final @Nullable Column keyColumn;

  /** Whether keys are read as in 0.1.0, because rows may be stored under the keys that it gave. */
  private final boolean firstKeyVersion;

  /**
   * Whether an Avro key of bytes may have its length before it, as releases up to 0.2.0 assumed.
   */
  private final boolean keysHaveLengths;

  /** Whether the key is decoded by its schema for the primary key, and for {@code key_column}. */
  private final boolean framedPrimaryKey;

  private final boolean framedKeyColumn;

  public SourceFormat(Relation.Source source, SourceOptions options) {
    List<Column> columns = source.columns();
    List<Integer> primaryKey = source.primaryKey();
    String format = options.text("format");
    if (!List.of("json", "avro", "protobuf").contains(format)) {
      throw SqlException.unsupported("format = '" + format + "'");
    }
    this.source = source;
    this.columns = columns;
    isReviewed = source.schemaReview() != null;
    errors = ErrorPolicy.of(options);
    lengths = FormerLengths.of(options.optionalText(FormerLengths.OPTION).orElse(""), columns);
    parts = RecordColumns.parts(columns, primaryKey, options);
    fields =
        IntStream.range(0, columns.size())
            .boxed()
            .filter(column -> !parts.containsKey(column))
            .toList();
    this.primaryKey = primaryKey.stream().map(fields::indexOf).toList();
    debezium = options.optionalText("envelope").orElse("").equals("debezium");
    isProtobuf = format.equals("protobuf");
    if (isProtobuf && debezium) {
      throw SqlException.unsupported("envelope = 'debezium' with format = 'protobuf'");
    }
    messageName =
        isProtobuf
            ? options
                .optionalText("message")
                .map(name -> name.replaceFirst("^\\.", ""))
                .orElse(null)
            : null;
    // Ignoring keeps the source running; no other gain was measured. It is off because the
    // truncated rows then stay.
    // Turn it on if they are meant to. See journal/wrapped-events.md.
    stopsAtTruncate = debezium && options.choice("on_truncate", "stop", "ignore").equals("stop");
    if (!primaryKey.isEmpty()) {
      // The dataflow acts on it.
      var _ = options.choice(KeyOrder.OPTION, KeyOrder.OFFSET, KeyOrder.RECORD_TIME);
    }
    Map<String, String> defaults = new HashMap<>();
    for (ColumnDefault each : source.defaults()) {
      if (each.value() instanceof Expr.Literal(String text, _) && text != null) {
        defaults.put(columns.get(each.column()).name(), text);
      }
    }
    Set<String> added =
        columns.stream()
            .skip(columns.size() - source.addedValues().size())
            .map(Column::name)
            .collect(Collectors.toSet());
    var _ = options.choice(DecodingVersion.OPTION, DecodingVersion.numbers());
    DecodingVersion version = DecodingVersion.of(source.options());
    knowsAllRenames = version.knowsAllRenames();
    boolean decimalsAreText =
        (debezium || format.equals("json"))
            && options.choice("decimal_handling_mode", "unknown", "string").equals("string");
    keyColumn =
        parts.keySet().stream()
            .filter(column -> parts.get(column) == RecordColumns.Part.KEY)
            .map(columns::get)
            .findAny()
            .orElse(null);
    Set<String> keyColumns = new HashSet<>();
    primaryKey.forEach(column -> keyColumns.add(columns.get(column).name()));
    if (keyColumn != null) {
      keyColumns.add(keyColumn.name());
    }
    DecodingRules rules = DecodingRules.of(options, source, keyColumns, debezium, version);
    // A source of an earlier release goes on reading the events that it has always read.
    parser = new ValueParser(rules, defaults, added, decimalsAreText, version.knowsAnyEnvelope());
    registry = format.equals("json") ? null : new SchemaRegistry(options, rules.rejectsAmbiguous());
    aliases = registry == null ? ColumnAliases.NONE : ColumnAliases.of(source, options);
    // Release 0.4.0 followed Protobuf's renames without listing them, but not into added columns.
    renames =
        new LateRenames(
            fields.stream().map(columns::get).toList(),
            rules,
            aliases,
            column ->
                !primaryKey.isEmpty()
                    && (knowsAllRenames || !isProtobuf || added.contains(column)));
    firstKeyVersion = version.takesKeysVerbatim();
    keysHaveLengths = version.expectsKeyLengths();
    boolean framedKeys =
        registry != null && options.choice("key_format", format, "text").equals(format);
    framedPrimaryKey = framedKeys && !primaryKey.isEmpty();
    framedKeyColumn =
        framedKeys
            && keyColumn != null
            && !firstKeyVersion
            && (!keyColumn.type().equals(SqlType.BYTEA)
                || options.optionalText("key_format").isPresent());
  }

  /** See {@link RenamedFields#noteIn}. */
  public Relation.Source withRenamedFields(Relation.Source source, int firstNew) {
    return registry == null ? source : RenamedFields.noteIn(source, firstNew, language(), renames);
  }

  private SchemaLanguage<?> language() {
    return isProtobuf
        ? new ProtobufLanguage()
        : new AvroLanguage(aliases, renames, debezium, knowsAllRenames);
  }

  public SchemaSurvey survey(String topic, Clock clock) {
    return new RegistrySurvey<>(
        requireNonNull(registry), topic, language(), renames, clock, isReviewed);
  }

  /** An upsert source stores all columns, whichever are wanted. */
  private BitSet filledFor(WantedColumns wanted) {
    BitSet filled = (BitSet) wanted.columns().clone();
    filled.set(0, primaryKey.isEmpty() ? 0 : columns.size());
    return filled;
  }

  public Widths widths(WantedColumns wanted, UnfilledNotes unfilled) {
    BitSet filled = filledFor(wanted);
    return new Widths(
        events -> lengths.cut(events, filled),
        parser.droppedLargeValue()::get,
        () -> new DecodingNotes(parser.readNumberAsDate().get()),
        unfilled::take);
  }

  public UnfilledNotes unfilledNotes(WantedColumns wanted) {
    return new UnfilledNotes(namesOf(wanted));
  }

  private ReadFields readOf(WantedColumns wanted) {
    return new ReadFields(
        fields.stream().map(columns::get).toList(),
        amongFields(
            primaryKey.isEmpty() ? wanted.fields() : WantedColumns.whole(filledFor(wanted))),
        parser.rules().missingFields());
  }

  /** Keeps those that come from a record's value, and counts only such columns. */
  private Set<Field> amongFields(Set<Field> read) {
    return read.stream()
        .filter(field -> fields.contains(field.column()))
        .map(field -> new Field(fields.indexOf(field.column()), field.names()))
        .collect(Collectors.toSet());
  }

  private Set<String> namesOf(WantedColumns wanted) {
    return IntStream.concat(
            filledFor(wanted).stream(),
            wanted.paths().stream().mapToInt(WantedColumns.Path::column))
        .filter(column -> column < columns.size())
        .mapToObj(column -> columns.get(column).name())
        .collect(Collectors.toSet());
  }

  public Decoders decoders(WantedColumns wanted, UnfilledNotes unfilled, Clock clock) {
    BiFunction<WantedColumns, ValueParser, RecordDecoder> maker =
        maker(readOf(wanted), unfilled, clock);
    Set<String> used = namesOf(wanted);
    ValueProbe.Risks risks =
        ValueProbe.Risks.of(
            Stream.concat(fields.stream().map(columns::get), Stream.ofNullable(keyColumn)).toList(),
            parser,
            registry == null,
            !primaryKey.isEmpty(),
            used);
    BitSet all = new BitSet();
    all.set(0, columns.size());
    Map<String, String> strict = ErrorPolicy.withoutWaivers(source.options());
    Supplier<Decoders> strictDecoders =
        Suppliers.memoize(() ->
            new SourceFormat(source.with(strict, false), new SourceOptions(strict))
                .decoders(wanted, unfilledNotes(wanted), clock));
    return new Decoders() {
      @Override
      public @Nullable RecordDecoder withoutWaivers() {
        return strict.size() == source.options().size() ? null : strictDecoders.get().get();
      }

      @Override
      public RecordDecoder get() {
        return maker.apply(wanted, parser);
      }

      @Override
      public @Nullable ValueProbe probe() {
        if (!risks.exist()) {
          return null;
        }
        Ambiguities listener = new Ambiguities(source);
        return new ValueProbe(
            risks,
            listener,
            () -> maker.apply(new WantedColumns(all), parser.reportingTo(listener)));
      }
    };
  }

  private BiFunction<WantedColumns, ValueParser, RecordDecoder> maker(
      ReadFields needed, UnfilledNotes unfilled, Clock clock) {
    List<Column> read = fields.stream().map(columns::get).toList();
    if (registry == null) {
      return (wanted, values) -> withParts(ofJson(read, wanted, values), values);
    }
    DecodingRules rules = parser.rules();
    Column key = primaryKey.size() == 1 ? read.get(primaryKey.getFirst()) : keyColumn;
    SqlType keyType =
        key == null || primaryKey.size() > 1 ? null : rules.spellingFor(key, true, false);
    boolean framedKeys = framedPrimaryKey || framedKeyColumn;
    if (isProtobuf) {
      var lookups =
          new SchemaLookups<>(registry, clock, new ProtobufLanguage(), renames, unfilled, needed);
      return (wanted, values) -> {
        MessageJudge judge = new MessageJudge(read, primaryKey, values, aliases, renames);
        return withParts(
            primaryKey.isEmpty() && !framedKeys
                ? new ProtobufAppender(
                    new Schemas<>(lookups),
                    new MessageRows(read, wanted.paths(), values, aliases, judge),
                    judge,
                    messageName)
                : new ProtobufDecoder(
                    new Schemas<>(lookups),
                    new ProtobufToJson(columns, rules, aliases),
                    judge,
                    messageName,
                    framedKeys,
                    keyType,
                    ofJson(read, wanted, values)),
            values);
      };
    }
    var lookups =
        new SchemaLookups<>(
            registry,
            clock,
            new AvroLanguage(aliases, renames, debezium, knowsAllRenames),
            renames,
            unfilled,
            needed);
    return (wanted, values) ->
        withParts(
            new AvroDecoder(
                new Schemas<>(lookups),
                new AvroToJson(columns, rules),
                primaryKey.isEmpty(),
                framedKeys,
                keysHaveLengths,
                stopsAtTruncate,
                rules.onDefault(),
                keyType,
                ofJson(read, wanted, values)),
            values);
  }

  /** Returns a decoder of records that are JSON, or have been rewritten as that. */
  private RecordDecoder ofJson(List<Column> read, WantedColumns wanted, ValueParser values) {
    RecordDecoder decoder =
        primaryKey.isEmpty() ? appending(read, wanted, values) : upserting(read, wanted, values);
    if (framedKeyColumn) {
      decoder =
          new RecordColumns(
              columns, parts, KeyDecoder.Style.SPELLED, values, !primaryKey.isEmpty(), decoder);
    }
    return decoder;
  }

  private RecordDecoder withParts(RecordDecoder decoder, ValueParser values) {
    KeyDecoder.Style style = firstKeyVersion ? KeyDecoder.Style.VERBATIM : KeyDecoder.Style.ANY;
    return parts.isEmpty() || framedKeyColumn
        ? decoder
        : new RecordColumns(columns, parts, style, values, !primaryKey.isEmpty(), decoder);
  }

  private RecordDecoder appending(List<Column> read, WantedColumns wanted, ValueParser values) {
    BitSet wantedFields = new BitSet();
    IntStream.range(0, fields.size())
        .forEach(i -> wantedFields.set(i, wanted.columns().get(fields.get(i))));
    List<WantedColumns.Path> paths =
        wanted.paths().stream()
            .map(path ->
                new WantedColumns.Path(fields.indexOf(path.column()), path.names(), path.type()))
            .toList();
    return new RecordDecoder.Appending(
        new JsonDecoder(
            read,
            new WantedColumns(wantedFields, paths, amongFields(wanted.fields()), Set.of()),
            List.of(),
            values),
        registry == null && values.rules().onDefault() != OnDoubt.ACCEPT
            ? new HiddenDefaults(read, values.rules())
            : null,
        bareRecords(read, values));
  }

  private BareRecords bareRecords(List<Column> read, ValueParser values) {
    return registry == null && !debezium && values.rules().onDefault() == OnDoubt.ACCEPT
        ? new BareRecords(new BareRows(read, values, new Ambiguities(source)))
        : BareRecords.NONE;
  }

  private RecordDecoder upserting(List<Column> read, WantedColumns wanted, ValueParser values) {
    KeyDecoder.Style style;
    if (debezium && registry == null) {
      style = KeyDecoder.Style.DEBEZIUM;
    } else if (framedPrimaryKey) {
      style = KeyDecoder.Style.SPELLED;
    } else {
      style = firstKeyVersion ? KeyDecoder.Style.SPELLED_OR_BINARY : KeyDecoder.Style.ANY;
    }
    ChangeEvents changes =
        debezium ? new ChangeEvents(read, values, registry != null, stopsAtTruncate) : null;
    return new UpsertDecoder(
        read,
        amongFields(wanted.fields()),
        primaryKey,
        style,
        values,
        changes,
        bareRecords(read, values));
  }

  /** Returns null if the records name no schemas. */
  public @Nullable SchemaCopier schemaCopier(SchemaShelf shelf) {
    return registry == null
        ? null
        : new SchemaCopier(
            new NamedSchemas(registry, language().name(), shelf),
            framedPrimaryKey || framedKeyColumn);
  }

  /** See {@link SchemaRegistry#fallBackOn}. */
  public void fallBackOn(SchemaShelf shelf) {
    if (registry != null) {
      registry.fallBackOn(shelf);
    }
  }

  /** Returns a monitor that also watches whatever else the format needs. */
  public TopicMonitor watching(TopicMonitor brokers, Clock clock) {
    return registry == null ? brokers : new RegistryMonitor(brokers, registry, clock);
  }

  /**
   * What comes of the widths that columns have, or have had, and what else the decoders note.
   *
   * @param cutSpaces see {@link io.tidemark.plan.catalog.FormerLengths}
   * @param droppedLargeValues see {@link io.tidemark.plan.source.LogHoles#droppedLargeValues}
   */
  public record Widths(
      UnaryOperator<Batch> cutSpaces,
      BooleanSupplier droppedLargeValues,
      Supplier<DecodingNotes> notes,
      Supplier<List<UnfilledColumn>> unfilled) {
    public static final Widths NONE =
        new Widths(UnaryOperator.identity(), () -> false, () -> DecodingNotes.NONE, List::of);
  }
}

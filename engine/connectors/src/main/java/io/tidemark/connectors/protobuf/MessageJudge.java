package io.tidemark.connectors.protobuf;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.connectors.json.ValueParser;
import io.tidemark.connectors.protobuf.MessageType.Field;
import io.tidemark.connectors.registry.ColumnAliases;
import io.tidemark.connectors.registry.JsonTexts;
import io.tidemark.connectors.registry.LateRenames;
import io.tidemark.types.Column;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Tells from their types whether messages are rows of a source, for one decoder. The rules for JSON
 * are put to a specimen that has all of a type's fields, since a row may leave out any of them.
 */
public final class MessageJudge {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /**
   * What holds for the messages of one type.
   *
   * @param problem why none is a row, or null
   * @param holders by field, why one that has it is only an envelope
   * @param hasDoubtedStrings whether a column's field may be a string with two readings
   */
  record Verdict(
      @Nullable String reasonToStop,
      @Nullable String problem,
      Map<Integer, String> holders,
      boolean hasDoubtedStrings) {
    boolean passesAll() {
      return reasonToStop == null && problem == null && holders.isEmpty();
    }

    @Nullable String whyNoRow(MessageFields fields) {
      for (Map.Entry<Integer, String> holder : holders.entrySet()) {
        if (fields.count(holder.getKey()) > 0) {
          return holder.getValue();
        }
      }
      return problem;
    }
  }

  private final ColumnFields columnFields;
  private final DecodingRules rules;
  private final JsonDecoder json;
  private final LateRenames renames;
  private final boolean isOfEvents;
  private final Map<MessageType, Verdict> verdicts = new WeakHashMap<>();

  /** Takes the columns that fields fill. */
  public MessageJudge(
      List<Column> columns,
      List<Integer> primaryKey,
      ValueParser parser,
      ColumnAliases aliases,
      LateRenames renames) {
    this.renames = renames;
    rules = parser.rules();
    isOfEvents = primaryKey.isEmpty();
    columnFields = new ColumnFields(columns, parser.rules(), aliases);
    json = new JsonDecoder(columns, new BitSet(), primaryKey, parser);
  }

  /** Returns whether the source only appends. */
  public boolean isOfEvents() {
    return isOfEvents;
  }

  /** Returns why the source must stop before a value, or else null. */
  public @Nullable String reasonToStop(Message value) {
    return on(value.type).reasonToStop;
  }

  /** Returns whether every message of a value's type is a row, and needs no second look. */
  public boolean passesAllLike(Message value) {
    return on(value.type).passesAll() && !hasDoubtedStrings(value);
  }

  public boolean hasDoubtedStrings(Message value) {
    return on(value.type).hasDoubtedStrings;
  }

  /** Returns why a value, which has been written as the last of some texts, is no row, or null. */
  public @Nullable String whyNoRow(Message value, byte[] bytes, JsonTexts texts, int from) {
    if (value.type.wellKnown != WellKnown.NONE) {
      return json.whyNoRow(texts.bytes(), from, texts.size());
    }
    Verdict verdict = on(value.type);
    if (verdict.passesAll() || JsonDecoder.isMarkedAsDelete(texts.bytes(), from, texts.size())) {
      return null;
    }
    MessageFields fields = new MessageFields(value.type);
    fields.read(bytes, WireReader.span(value.from, value.end));
    return verdict.whyNoRow(fields);
  }

  Verdict on(MessageType type) {
    return verdicts.computeIfAbsent(type, this::judge);
  }

  private Verdict judge(MessageType type) {
    int[] indexes = columnFields.of(type);
    BitSet others = new BitSet();
    others.set(0, type.fields.length);
    ObjectNode specimen = NODES.objectNode();
    boolean hasDoubtedStrings = false;
    for (int column = 0; column < indexes.length; column++) {
      if (indexes[column] >= 0) {
        hasDoubtedStrings |=
            isString(type.fields[indexes[column]])
                && rules.doubtsStringsFor(columnFields.columns.get(column));
        others.clear(indexes[column]);
        specimen.putNull(columnFields.columns.get(column).name());
      }
    }
    others.stream().forEach(index -> specimen.putNull(type.fields[index].name()));
    Map<Integer, String> holders = new TreeMap<>();
    for (int index : others.stream().toArray()) {
      Field field = type.fields[index];
      JsonNode inside = specimenOf(field, new HashSet<>(Set.of(type)), 0);
      String problem =
          inside.isNull() ? null : whyNoRow(specimen.deepCopy().set(field.name(), inside));
      if (problem != null) {
        holders.put(index, problem);
      }
    }
    return new Verdict(
        renames.reasonToStop(Arrays.stream(type.fields).map(Field::history).toList()),
        whyNoRow(specimen),
        holders,
        hasDoubtedStrings);
  }

  private static boolean isString(Field field) {
    MessageType message = field.message();
    return (message != null && message.wellKnown == WellKnown.WRAPPER)
        ? isString(message.fields[0])
        : field.type() == FieldType.STRING;
  }

  private @Nullable String whyNoRow(JsonNode specimen) {
    byte[] text = specimen.toString().getBytes(UTF_8);
    return json.whyNoRow(text, 0, text.length);
  }

  /** Shows the fields of each type once. */
  private static JsonNode specimenOf(Field field, Set<MessageType> shown, int depth) {
    MessageType type = field.message();
    if (type == null
        || type.wellKnown != WellKnown.NONE
        || field.label() == MessageType.Label.MAP
        || depth >= JsonTexts.MAX_DEPTH
        || !shown.add(type)) {
      return NODES.nullNode();
    }
    ObjectNode object = NODES.objectNode();
    for (Field inner : type.fields) {
      object.set(inner.name(), specimenOf(inner, shown, depth + 1));
    }
    return field.repeats() ? NODES.arrayNode().add(object) : object;
  }
}

package io.tidemark.connectors.protobuf;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.GroupElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import io.tidemark.connectors.protobuf.MessageType.Field;
import io.tidemark.connectors.protobuf.MessageType.Label;
import io.tidemark.connectors.registry.FieldHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The types of a schema, linked with those that it imports. */
public final class ProtoSchema {
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(\\\\|(u|U000\\p{XDigit}|U0010)\\p{XDigit}{4})");
  private static final List<ProtoFileElement> BUILT_IN =
      WellKnown.DEFINITIONS.stream().map(ProtoSchema::parse).toList();

  /** The outermost messages of the schema's own text, in order. */
  final List<MessageType> outermost = new ArrayList<>();

  /** All messages by their full names, the nested and the imported ones too. */
  final Map<String, MessageType> messages = new HashMap<>();

  private final Map<String, Map<Integer, String>> enums = new HashMap<>();
  private final MessageVersions versions;

  /** Without those that it imports. */
  final String text;

  /** A schema that a serializer has registered may spell each map as a list of such a type. */
  private final Set<MessageType> mapEntries = new HashSet<>();

  /** Takes the schema's text after those that it imports, and all versions of its subject. */
  ProtoSchema(List<String> texts, MessageVersions versions) {
    this(texts, versions, ProtoSchema::parse);
  }

  ProtoSchema(
      List<String> texts, MessageVersions versions, Function<String, ProtoFileElement> parser) {
    this.versions = versions;
    text = texts.getLast();
    List<Runnable> definitions = new ArrayList<>();
    for (ProtoFileElement file :
        Stream.concat(BUILT_IN.stream(), texts.stream().map(parser)).toList()) {
      outermost.clear();
      declare(file, scopeOf(file), file.getTypes(), outermost, definitions);
    }
    definitions.forEach(Runnable::run);
  }

  /** Each character of a declared default then stands for a byte, as it does in an escape. */
  static ProtoFileElement parse(String text) {
    String plain =
        ESCAPE
            .matcher(text.replaceFirst("^\\uFEFF", ""))
            .replaceAll(escape -> Matcher.quoteReplacement(withoutUnicode(escape.group())));
    return parseAsItIs(new String(plain.getBytes(UTF_8), ISO_8859_1));
  }

  static ProtoFileElement parseAsItIs(String text) {
    return ProtoParser.Companion.parse(Location.get("schema"), text);
  }

  /** The parser does not know the escapes of code points. */
  private static String withoutUnicode(String escape) {
    int point = escape.length() == 2 ? '\\' : Integer.parseInt(escape.substring(2), 16);
    return point <= Byte.MAX_VALUE ? "\\%03o".formatted(point) : Character.toString(point);
  }

  /** Returns what the full names of a file's types start with. */
  static String scopeOf(ProtoFileElement file) {
    return file.getPackageName() == null ? "" : file.getPackageName() + ".";
  }

  private void declare(
      ProtoFileElement file,
      String scope,
      List<TypeElement> elements,
      List<MessageType> into,
      List<Runnable> definitions) {
    for (TypeElement element : elements) {
      String name = scope + element.getName();
      if (element instanceof EnumElement symbols) {
        Map<Integer, String> names = new HashMap<>();
        symbols.getConstants().forEach(each -> names.putIfAbsent(each.getTag(), each.getName()));
        enums.putIfAbsent(name, names);
      } else if (messages.containsKey(name)) {
        // The first definition counts, so a well-known type always has the fields expected of it.
        into.add(messages.get(name));
      } else if (element instanceof MessageElement message) {
        MessageType type = new MessageType(name);
        messages.put(name, type);
        into.add(type);
        if (isMapEntry(message)) {
          mapEntries.add(type);
        }
        definitions.add(() -> define(type, message, file.getSyntax() == Syntax.PROTO_3));
        declare(file, name + ".", message.getNestedTypes(), type.nested, definitions);
      }
    }
  }

  private static boolean isMapEntry(MessageElement message) {
    return message.getFields().stream().map(FieldElement::getTag).toList().equals(List.of(1, 2))
        && message.getOptions().stream()
            .anyMatch(
                option -> option.getName().equals("map_entry") && "true".equals(option.getValue()));
  }

  private void define(MessageType type, MessageElement message, boolean isProto3) {
    if (mapEntries.contains(type)) {
      defineEntry(
          type,
          type.name,
          message.getFields().getFirst().getType(),
          message.getFields().getLast().getType());
      return;
    }
    List<Field> fields = new ArrayList<>();
    List<GroupElement> groups = new ArrayList<>(message.getGroups());
    Map<Integer, FieldHistory> names = versions.fieldsOf(type.name, message);
    message
        .getFields()
        .forEach(field -> fields.add(fieldOf(type.name, field, names, -1, isProto3)));
    for (int oneOf = 0; oneOf < message.getOneOfs().size(); oneOf++) {
      groups.addAll(message.getOneOfs().get(oneOf).getGroups());
      for (FieldElement field : message.getOneOfs().get(oneOf).getFields()) {
        fields.add(fieldOf(type.name, field, names, oneOf, false));
      }
    }
    for (GroupElement group : groups) {
      fields.add(
          new Field(
              group.getName(),
              group.getTag(),
              Label.OPTIONAL,
              -1,
              FieldType.UNKNOWN,
              null,
              Map.of(),
              null,
              new FieldHistory(group.getName())));
    }
    type.define(fields);
  }

  private Field fieldOf(
      String owner,
      FieldElement field,
      Map<Integer, FieldHistory> names,
      int oneOf,
      boolean mayBePlain) {
    boolean isMap = field.getType().startsWith("map<");
    Resolved type = isMap ? entryOf(owner, field) : resolve(owner, field.getType());
    Label label =
        switch (field.getLabel()) {
          case null ->
              mayBePlain && type.message == null && type.kind != FieldType.UNKNOWN
                  ? Label.PLAIN
                  : Label.OPTIONAL;
          case REPEATED -> mapEntries.contains(type.message) ? Label.MAP : Label.REPEATED;
          case REQUIRED -> Label.REQUIRED;
          default -> Label.OPTIONAL;
        };

    return new Field(
        field.getName(),
        field.getTag(),
        isMap ? Label.MAP : label,
        oneOf,
        type.kind,
        type.message,
        type.symbols,
        field.getDefaultValue(),
        requireNonNull(names.get(field.getTag())));
  }

  private record Resolved(
      FieldType kind, @Nullable MessageType message, Map<Integer, String> symbols) {
    Field asPlain(String name, int number) {
      return new Field(
          name, number, Label.PLAIN, -1, kind, message, symbols, null, new FieldHistory(name));
    }
  }

  private Resolved entryOf(String owner, FieldElement map) {
    String[] parts = map.getType().split("\\s*[<,>]\\s*", -1);
    MessageType entry = new MessageType(owner + "." + map.getName());
    defineEntry(entry, owner, parts[1], parts[2]);
    return new Resolved(FieldType.MESSAGE, entry, Map.of());
  }

  private void defineEntry(MessageType entry, String scope, String keyType, String valueType) {
    entry.define(
        List.of(
            resolve(scope, keyType).asPlain("key", 1),
            resolve(scope, valueType).asPlain("value", 2)));
  }

  /** Looks for a name from the innermost scope outwards. */
  private Resolved resolve(String owner, String name) {
    FieldType scalar = FieldType.scalar(name);
    String scope = owner + ".";
    while (scalar == FieldType.UNKNOWN) {
      String full = name.startsWith(".") ? name.substring(1) : scope + name;
      Map<Integer, String> symbols = enums.get(full);
      if (symbols != null) {
        return new Resolved(FieldType.ENUM, null, symbols);
      } else if (messages.containsKey(full)) {
        return new Resolved(FieldType.MESSAGE, messages.get(full), Map.of());
      } else if (scope.isEmpty()) {
        break;
      }
      scope = scope.substring(0, scope.lastIndexOf('.', scope.length() - 2) + 1);
    }
    return new Resolved(scalar, null, Map.of());
  }
}

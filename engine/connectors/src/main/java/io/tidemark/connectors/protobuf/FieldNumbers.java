package io.tidemark.connectors.protobuf;

import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one version of a message. People keep a field's number and may change its name. A
 * converter keeps the names, and numbers a table's columns from 1 in each version.
 *
 * @param message its full name
 */
record FieldNumbers(
    String message,
    boolean ofKey,
    SortedMap<Integer, Numbered> byNumber,
    Map<String, Numbered> byName) {
  /** What Kafka Connect's converter calls the rows of Debezium, and those that have no name. */
  private static final Pattern CONVERTED = Pattern.compile("Key|Value|ConnectDefault\\d+");

  /** One field. Its type's name has no scope. */
  record Numbered(int number, String name, String type) {
    Numbered(FieldElement field) {
      this(field.getTag(), field.getName(), simple(field.getType()));
    }

    /** Returns whether the type of one field can have become that of the other. */
    boolean fits(Numbered other) {
      FieldType own = FieldType.scalar(type);
      FieldType others = FieldType.scalar(other.type);
      if (own == FieldType.UNKNOWN || others == FieldType.UNKNOWN) {
        return mayStandForNamedType(own) && mayStandForNamedType(others);
      }
      return own.wireType() == others.wireType();
    }

    private boolean isDebeziums() {
      return name.startsWith("__");
    }

    /** Returns what its values are, whatever their width. */
    private String meaning() {
      return switch (FieldType.scalar(type)) {
        case UNKNOWN -> "named";
        case BOOL -> "truth";
        case FLOAT, DOUBLE -> "float";
        case STRING, BYTES -> "text";
        default -> "integer";
      };
    }

    /** An enum can become an integer, and a message bytes. */
    private static boolean mayStandForNamedType(FieldType type) {
      return type == FieldType.UNKNOWN
          || type == FieldType.BYTES
          || type.wireType() == FieldType.ENUM.wireType();
    }
  }

  static FieldNumbers of(String name, MessageElement message, boolean ofKey) {
    FieldNumbers numbers = new FieldNumbers(name, ofKey, new TreeMap<>(), new HashMap<>());
    Stream.concat(
            message.getFields().stream(),
            message.getOneOfs().stream().flatMap(oneOf -> oneOf.getFields().stream()))
        .map(Numbered::new)
        .forEach(field -> {
          numbers.byNumber.put(field.number, field);
          numbers.byName.put(field.name, field);
        });
    return numbers;
  }

  static String simple(String typeName) {
    return typeName.substring(typeName.lastIndexOf('.') + 1);
  }

  Collection<Numbered> fields() {
    return byNumber.values();
  }

  /** Returns the types of its fields, and of its maps' values. */
  Stream<String> types() {
    return fields().stream().map(field -> field.type.replaceAll("^map<.*, *|>$", ""));
  }

  /** Returns what one of these fields is in the version before or after, or null. */
  @Nullable Numbered counterpartOf(Numbered field, FieldNumbers next) {
    Numbered sameName = next.byName.get(field.name);
    Numbered sameNumber = next.byNumber.get(field.number);
    if (sameNumber == null || sameNumber.equals(sameName) || !field.fits(sameNumber)) {
      return sameName;
    }
    boolean namesMove =
        (sameName != null && field.fits(sameName)) || byName.containsKey(sameNumber.name);
    return (namesMove && countsFromOne() && next.countsFromOne())
            || mayGiveWay(field, sameNumber, next)
        ? sameName
        : sameNumber;
  }

  /**
   * Returns whether its number may be another field's: more than its name has changed, or a
   * converter has numbered the last column of a table.
   */
  private boolean mayGiveWay(Numbered field, Numbered sameNumber, FieldNumbers next) {
    return countsFromOne()
        && next.countsFromOne()
        && (!field.meaning().equals(sameNumber.meaning()) || isConvertedRow())
        // Had a converter dropped the column, the later ones would have moved.
        && byNumber.tailMap(field.number).values().stream()
            .filter(each -> each.equals(field) || !each.isDebeziums())
            .noneMatch(each -> next.byName.containsKey(each.name));
  }

  private boolean keepsTypesIn(FieldNumbers other) {
    return fields().stream()
        .allMatch(each -> each.fits(other.byNumber.getOrDefault(each.number, each)));
  }

  /**
   * Returns the field of the version before or after that has the number of one of these and a name
   * of its own, if it may or may not be the same. A person's renames and a converter's new columns
   * can both make names move on.
   */
  @Nullable Numbered rivalOf(Numbered field, FieldNumbers next, boolean isLater) {
    Numbered sameNumber = next.byNumber.get(field.number);
    if (sameNumber == null
        || byName.containsKey(sameNumber.name)
        || !field.fits(sameNumber)
        || sameNumber.equals(counterpartOf(field, next))) {
      return null;
    }
    boolean mayHavePassedOn = isLater && keepsTypesIn(next) && !isConvertedLike(next);
    return mayHavePassedOn || mayGiveWay(field, sameNumber, next) ? sameNumber : null;
  }

  /** No person gives new numbers to the fields that Debezium adds. */
  private boolean isConvertedLike(FieldNumbers next) {
    return hasConvertersName()
        || fields().stream().anyMatch(each -> each.isDebeziums() && next.hasMoved(each));
  }

  private boolean isConvertedRow() {
    return !ofKey && (hasConvertersName() || byNumber.sequencedValues().getLast().isDebeziums());
  }

  private boolean hasConvertersName() {
    return CONVERTED.matcher(simple(message)).matches();
  }

  private boolean hasMoved(Numbered earlier) {
    Numbered now = byName.get(earlier.name);
    return now != null && now.number != earlier.number;
  }

  private boolean countsFromOne() {
    return byNumber.isEmpty() || byNumber.lastKey() == byNumber.size();
  }
}

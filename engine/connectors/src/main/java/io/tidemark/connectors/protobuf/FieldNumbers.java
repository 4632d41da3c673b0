package io.tidemark.connectors.protobuf;

import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one version of a message. People keep a field's number and may change its name. A
 * converter keeps the names, and numbers a table's columns from 1 in each version.
 */
record FieldNumbers(SortedMap<Integer, Numbered> byNumber, Map<String, Numbered> byName) {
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

    /** An enum can become an integer, and a message bytes. */
    private static boolean mayStandForNamedType(FieldType type) {
      return type == FieldType.UNKNOWN
          || type == FieldType.BYTES
          || type.wireType() == FieldType.ENUM.wireType();
    }
  }

  static FieldNumbers of(MessageElement message) {
    FieldNumbers numbers = new FieldNumbers(new TreeMap<>(), new HashMap<>());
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

  /** Returns what one of these fields is in the version before or after, or null. */
  @Nullable Numbered counterpartOf(Numbered field, FieldNumbers next) {
    Numbered sameName = next.byName.get(field.name);
    Numbered sameNumber = next.byNumber.get(field.number);
    if (sameNumber == null || sameNumber.equals(sameName) || !field.fits(sameNumber)) {
      return sameName;
    }
    boolean namesMove =
        (sameName != null && field.fits(sameName)) || byName.containsKey(sameNumber.name);
    return namesMove && countsFromOne() && next.countsFromOne() ? sameName : sameNumber;
  }

  /**
   * Returns the new field of the next version that has got the number of one of these, whose name
   * alone has moved, or null. A person's rename and a converter's new column can both give that.
   */
  @Nullable Numbered rivalOf(Numbered field, FieldNumbers next) {
    Numbered sameNumber = next.byNumber.get(field.number);
    return sameNumber != null
            && !byName.containsKey(sameNumber.name)
            && field.fits(sameNumber)
            && countsFromOne()
            && next.countsFromOne()
            && fields().stream().allMatch(each -> next.hasMoved(each) == each.equals(field))
        ? sameNumber
        : null;
  }

  private boolean hasMoved(Numbered earlier) {
    Numbered now = byName.get(earlier.name);
    return now != null && now.number != earlier.number;
  }

  private boolean countsFromOne() {
    return byNumber.isEmpty() || byNumber.lastKey() == byNumber.size();
  }
}

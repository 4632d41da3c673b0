package io.tidemark.connectors.protobuf;

import io.tidemark.connectors.decoding.FieldMatcher;
import java.util.Arrays;

/** Finds the field of a message type that fills each column. */
final class ColumnFields {
  private ColumnFields() {}

  /** Returns each column's field, or -1. A field's own name goes before those of other versions. */
  static int[] of(MessageType type, FieldMatcher matcher, int columnCount) {
    int[] fields = new int[columnCount];
    Arrays.fill(fields, -1);
    FieldMatcher.Likeness[] best = new FieldMatcher.Likeness[columnCount];
    for (int index = 0; index < type.fields.length; index++) {
      FieldMatcher.Found found = matcher.find(type.fields[index].name());
      if (found != null
          && (fields[found.column()] < 0
              || found.likeness().compareTo(best[found.column()]) >= 0)) {
        fields[found.column()] = index;
        best[found.column()] = found.likeness();
      }
    }
    for (int index = 0; index < type.fields.length; index++) {
      for (String name : type.fields[index].otherNames()) {
        FieldMatcher.Found found = matcher.find(name);
        if (found != null && fields[found.column()] < 0) {
          fields[found.column()] = index;
        }
      }
    }
    return fields;
  }
}

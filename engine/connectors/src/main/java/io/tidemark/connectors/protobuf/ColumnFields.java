package io.tidemark.connectors.protobuf;

import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.FieldMatcher;
import io.tidemark.connectors.registry.ColumnAliases;
import io.tidemark.types.Column;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.Stream;

/** Finds the field of a message type that fills each column, for one decoder. */
final class ColumnFields {
  final List<Column> columns;
  private final FieldMatcher matcher;
  private final ColumnAliases aliases;
  private final Map<MessageType, int[]> known = new WeakHashMap<>();

  ColumnFields(List<Column> columns, DecodingRules rules, ColumnAliases aliases) {
    this.columns = columns;
    this.aliases = aliases;
    matcher = new FieldMatcher(columns, rules);
  }

  boolean isColumn(String name) {
    return matcher.find(name) != null;
  }

  /** Returns each column's field, or -1. A field's own name goes before those of other versions. */
  int[] of(MessageType type) {
    return known.computeIfAbsent(type, this::find);
  }

  private int[] find(MessageType type) {
    int[] fields = new int[columns.size()];
    Arrays.fill(fields, -1);
    FieldMatcher.Likeness[] best = new FieldMatcher.Likeness[fields.length];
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
      MessageType.Field field = type.fields[index];
      for (String name :
          Stream.concat(field.history().otherNames(), aliases.columnsOf(field.name())).toList()) {
        FieldMatcher.Found found = matcher.find(name);
        if (found != null && fields[found.column()] < 0) {
          fields[found.column()] = index;
        }
      }
    }
    return fields;
  }
}

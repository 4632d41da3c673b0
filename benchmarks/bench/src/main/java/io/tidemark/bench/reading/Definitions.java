package io.tidemark.bench.reading;

import io.tidemark.connectors.marketplace.EventField;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The marketplace's streams as sources. */
final class Definitions {
  private Definitions() {}

  static Relation.Source source(EventStream stream, Map<String, String> options) {
    return new Relation.Source(
        new RelationId(0),
        RelationHeader.inPublic(stream.sqlName()),
        columns(stream),
        List.of(),
        options,
        false);
  }

  static List<Column> columns(EventStream stream) {
    return stream.fields().stream().map(f -> new Column(f.sqlName(), typeOf(f.form()))).toList();
  }

  /** Returns the columns that Marrowgate's views read. */
  static BitSet wanted(EventStream stream) {
    Set<EventField> unread =
        EnumSet.of(EventField.ORDER_ID, EventField.SESSION_ID, EventField.WAREHOUSE_ID);
    BitSet wanted = new BitSet();
    for (int i = 0; i < stream.fields().size(); i++) {
      wanted.set(i, !unread.contains(stream.fields().get(i)));
    }
    return wanted;
  }

  private static SqlType typeOf(EventField.Form form) {
    return switch (form) {
      case NUMBER, LARGE_NUMBER -> SqlType.BIGINT;
      case MILLIS -> SqlType.TIMESTAMPTZ;
      case CENTS -> SqlType.numeric(12, 2);
      case WORD, HEX -> SqlType.TEXT;
    };
  }
}

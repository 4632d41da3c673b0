package io.tidemark.connectors.postgres;

import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import io.tidemark.types.Widenings;
import java.util.Map;
import java.util.Optional;

/** Gives PostgreSQL's types their counterparts. */
final class UpstreamTypes {
  /** The oids of the types that users make begin here. */
  static final long FIRST_USER_OID = 16_384;

  /** No label of an enum is longer in UTF-8, whatever the server's encoding. */
  static final int LABEL_BYTES = 4 * 63;

  /** A modifier of a length or a precision includes the header of a value. */
  private static final int HEADER = 4;

  private static final Map<SqlType, SqlType> INTEGERS =
      Map.of(
          SqlType.SMALLINT,
          SqlType.numeric(5, 0),
          SqlType.INTEGER,
          SqlType.numeric(10, 0),
          SqlType.BIGINT,
          SqlType.numeric(19, 0));

  private UpstreamTypes() {}

  /** Returns text for a type that has none. */
  static SqlType of(long oid, String name, int modifier) {
    boolean isArray = name.startsWith("_");
    Optional<SqlType> type =
        oid < FIRST_USER_OID ? scalar(name.substring(isArray ? 1 : 0), modifier) : Optional.empty();
    return type.map(each -> isArray ? SqlType.arrayOf(each) : each).orElse(SqlType.TEXT);
  }

  private static Optional<SqlType> scalar(String name, int modifier) {
    if (modifier < 0) {
      return TypeNames.find(name);
    }
    int size = modifier - HEADER;
    return switch (name) {
      case "numeric" ->
          Optional.of(
              (size & 0xffff) <= size >> 16
                  ? SqlType.numeric(size >> 16, size & 0xffff)
                  : SqlType.NUMERIC);
      case "bpchar" -> Optional.of(SqlType.character(size));
      case "varchar" -> TypeNames.find(name).map(type -> type.withPrecision(size));
      case "time", "timestamp", "timestamptz" ->
          TypeNames.find(name).map(type -> modifier < 6 ? type.withPrecision(modifier) : type);
      default -> TypeNames.find(name);
    };
  }

  /** Returns whether each value of a type fits a column. */
  static boolean fits(SqlType theirs, SqlType ours) {
    if (ours.equals(theirs) || Widenings.holds(ours, theirs)) {
      return true;
    }
    if (ours.equals(SqlType.TEXT)) {
      // Others come padded or respelled, so that lookups and joins by their text would miss them.
      return INTEGERS.containsKey(theirs)
          || theirs.equals(SqlType.UUID)
          || theirs.equals(SqlType.JSON)
          || theirs.equals(SqlType.JSONB);
    }
    SqlType number = INTEGERS.getOrDefault(theirs, theirs);
    return number.kind() == SqlType.Kind.NUMERIC
        && ours.kind() == SqlType.Kind.NUMERIC
        && (ours.scale() == SqlType.ANY
            || (number.scale() != SqlType.ANY
                && number.scale() <= ours.scale()
                && number.precision() - number.scale() <= ours.precision() - ours.scale()));
  }
}

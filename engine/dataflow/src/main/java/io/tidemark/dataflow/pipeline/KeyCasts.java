package io.tidemark.dataflow.pipeline;

import io.tidemark.plan.Expr;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Set;

/** The casts through which a key still identifies its row. */
public final class KeyCasts {
  private static final List<SqlType.Kind> WIDENING =
      List.of(
          SqlType.Kind.SMALLINT, SqlType.Kind.INTEGER, SqlType.Kind.BIGINT, SqlType.Kind.NUMERIC);
  private static final Set<SqlType.Kind> TEXTS = Set.of(SqlType.Kind.TEXT, SqlType.Kind.VARCHAR);
  private static final Set<SqlType.Kind> IDENTIFIERS =
      Set.of(
          SqlType.Kind.SMALLINT,
          SqlType.Kind.INTEGER,
          SqlType.Kind.BIGINT,
          SqlType.Kind.UUID,
          SqlType.Kind.DATE,
          SqlType.Kind.TEXT,
          SqlType.Kind.VARCHAR);

  private KeyCasts() {}

  /**
   * Returns whether different keys nearly always stay different, as texts that become numbers do.
   */
  public static boolean keepsValuesApart(Expr.Cast cast) {
    SqlType.Kind to = cast.type().kind();
    return TEXTS.contains(to) || WIDENING.contains(to) || to == SqlType.Kind.UUID;
  }

  /** Returns whether the cast never fails, and its result has the same text as its operand. */
  public static boolean keepsText(Expr.Cast cast) {
    SqlType from = cast.operand().type();
    SqlType to = cast.type();
    int width = WIDENING.indexOf(from.kind());
    return IDENTIFIERS.contains(from.kind())
        && !from.isPadded()
        && !to.isPadded()
        && to.precision() == SqlType.ANY
        && (TEXTS.contains(to.kind()) || (width >= 0 && width <= WIDENING.indexOf(to.kind())));
  }
}

package io.tidemark.query.read;

import io.tidemark.plan.Expr;
import io.tidemark.query.operator.Formula;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;

/** Evaluates a {@link KeyPart} to values that a key column can hold. */
public final class KeyValues {
  private static final BigDecimal MIN_LONG = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal MAX_LONG = BigDecimal.valueOf(Long.MAX_VALUE);

  private final OperatorContext execution;
  private final KeyPart part;
  private final Formula formula;
  private final Vector scratch;
  private Vector values;
  private int count;

  KeyValues(OperatorContext execution, KeyPart part, SqlType columnType) {
    this.execution = execution;
    this.part = part;
    this.formula =
        new Formula(
            execution,
            switch (part) {
              case KeyPart.Constants(List<Expr> constants) -> constants;
              case KeyPart.Elements(Expr array) -> List.of(array);
              case KeyPart.Between(Expr least, Expr greatest) -> List.of(least, greatest);
              case KeyPart.Outer _, KeyPart.Null _ -> List.of();
            });
    this.scratch = Vector.of(columnType);
    this.values = scratch;
  }

  /**
   * Tells whether a column that is compared as another type can still be looked up, because no two
   * of its values become equal and each compared value leads back to the one that it came from.
   */
  public static boolean canLookUp(SqlType column, SqlType comparedAs) {
    if (column.equals(comparedAs)) {
      return true;
    }
    SqlType.Kind kind = comparedAs.kind();
    return comparedAs.precision() == SqlType.ANY
        && !comparedAs.isPadded()
        && switch (column.kind()) {
          case SMALLINT, INTEGER ->
              EnumSet.of(
                      column.kind(),
                      SqlType.Kind.INTEGER,
                      SqlType.Kind.BIGINT,
                      SqlType.Kind.NUMERIC,
                      SqlType.Kind.DOUBLE)
                  .contains(kind);
          case BIGINT, NUMERIC -> kind == SqlType.Kind.NUMERIC;
          case REAL -> kind == SqlType.Kind.DOUBLE;
          case TIME, TIMESTAMP, TIMESTAMPTZ -> kind == column.kind();
          case TEXT, VARCHAR -> kind == SqlType.Kind.TEXT || kind == SqlType.Kind.VARCHAR;
          default -> false;
        };
  }

  boolean isOuter() {
    return part instanceof KeyPart.Outer;
  }

  boolean wantsNull() {
    return part instanceof KeyPart.Null;
  }

  /** Returns the values, with NULL for each that no row can have. */
  Vector values() {
    return values;
  }

  int count() {
    return count;
  }

  void evaluate() {
    scratch.clear();
    switch (part) {
      case KeyPart.Outer(int column) ->
          use(execution.outerRows().column(column), execution.outerRows().size());
      case KeyPart.Null _ -> {
        scratch.addNull();
        use(scratch, 1);
      }
      case KeyPart.Elements _ -> {
        ObjectVector array = (ObjectVector) formula.evaluateOnce()[0];
        Vector elements = array.isNull(0) ? scratch : (Vector) array.values[0];
        use(elements, elements.size);
      }
      case KeyPart.Between _ -> {
        Vector[] ends = formula.evaluateOnce();
        for (long i = 0, width = NarrowRange.width(ends); i < width; i++) {
          ((LongVector) scratch).add(((LongVector) ends[0]).values[0] + i);
        }
        use(scratch, scratch.size);
      }
      case KeyPart.Constants _ -> {
        for (Vector constant : formula.evaluateOnce()) {
          convert(constant, 0);
        }
        use(scratch, scratch.size);
      }
    }
  }

  private void use(Vector source, int rows) {
    count = rows;
    values = source;
    if (source.getClass() != scratch.getClass()) {
      for (int row = 0; row < rows; row++) {
        convert(source, row);
      }
      values = scratch;
    }
  }

  private void convert(Vector source, int row) {
    if (source.isNull(row) || source.getClass() == scratch.getClass()) {
      scratch.addFrom(source, row);
    } else if (source instanceof DecimalVector decimals && isWhole(decimals.getOrStandIn(row))) {
      ((LongVector) scratch).add(decimals.get(row).longValue());
    } else if (source instanceof DoubleVector doubles
        && doubles.values[row] == (int) doubles.values[row]) {
      ((LongVector) scratch).add((int) doubles.values[row]);
    } else {
      scratch.addNull();
    }
  }

  private static boolean isWhole(BigDecimal value) {
    return value.compareTo(MIN_LONG) >= 0
        && value.compareTo(MAX_LONG) <= 0
        && value.compareTo(BigDecimal.valueOf(value.longValue())) == 0;
  }
}

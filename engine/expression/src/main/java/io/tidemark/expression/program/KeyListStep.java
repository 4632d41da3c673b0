package io.tidemark.expression.program;

import io.tidemark.expression.function.Library;
import io.tidemark.expression.function.kernel.Coercions;
import io.tidemark.plan.Expr;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.WorkLimit;
import io.tidemark.types.codec.RowOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A long OR of {@link Alternative}s over the same fields, which is what {@code (a, b) IN (…)}
 * becomes. Their constants are sorted once and searched, since a step for each would hold a vector
 * for each. A field is computed only for the rows that an AND would have brought to it.
 */
final class KeyListStep extends ProgramStep {
  /** Fewer alternatives are faster one by one. */
  static final int LEAST_ALTERNATIVES = 32;

  private final List<Operand> fields;
  private final List<List<Expr>> keys;
  private final Vector[] constants;
  private final Vector[] values;
  private int[] order = {};
  private int[] undecided = {};
  private long binding = -1;

  private enum Match {
    NO,
    UNKNOWN,
    YES
  }

  /** {@code fields[0] = key[0] AND fields[1] = key[1] AND …}, where the key reads no column. */
  record Alternative(List<Expr> fields, List<Expr> key) {
    /** Returns null for a condition of another form. The map remembers how types are compared. */
    static @Nullable Alternative of(Expr condition, Map<List<SqlType>, List<SqlType>> comparedAs) {
      List<Expr> fields = new ArrayList<>();
      List<Expr> key = new ArrayList<>();
      for (Expr term : condition.operands("and").toList()) {
        if (!(term instanceof Expr.Call call && call.function().equals("="))) {
          return null;
        }
        List<SqlType> types = call.arguments().stream().map(Expr::type).toList();
        List<Expr> sides =
            Coercions.convert(
                call.arguments(),
                comparedAs.computeIfAbsent(types, _ -> Library.resolve("=", types).parameters()));
        if (Compiler.isConstant(sides.getFirst())) {
          sides = sides.reversed();
        }
        if (Compiler.isConstant(sides.getFirst()) || !Compiler.isConstant(sides.getLast())) {
          return null;
        }
        fields.add(sides.getFirst());
        key.add(sides.getLast());
      }
      return new Alternative(fields, key);
    }
  }

  KeyListStep(List<Operand> fields, List<List<Expr>> keys) {
    super(SqlType.BOOLEAN);
    this.fields = fields;
    this.keys = keys;
    constants = keys.getFirst().stream().map(each -> Vector.of(each.type())).toArray(Vector[]::new);
    values = new Vector[constants.length];
  }

  @Override
  void run(Program program, int[] rows, int count) {
    result.reset(program.input.size());
    undecided = atLeast(undecided, count);
    if (count == 0 || (binding != program.binding && !sortKeys(program, rows, count))) {
      return;
    }
    long[] truths = ((LongVector) result).values;
    for (int field = 0; field < values.length && count > 0; field++) {
      values[field] = fields.get(field).compute(program, rows, count);
      int left = 0;
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        Match match = match(row, 0, field + 1, 0, order.length);
        truths[row] = match == Match.YES ? 1 : 0;
        result.nulls[row] = match == Match.UNKNOWN;
        result.hasNulls |= result.nulls[row];
        undecided[left] = row;
        left += match == Match.NO ? 0 : 1;
      }
      rows = undecided;
      count = left;
    }
  }

  /** Returns false if a constant fails, and with it all the rows. */
  private boolean sortKeys(Program program, int[] rows, int count) {
    try {
      for (int field = 0; field < constants.length; field++) {
        constants[field].clear();
        for (List<Expr> key : keys) {
          constants[field].addFrom(ConstantStep.valueOf(key.get(field), program), 0);
        }
      }
    } catch (SqlException error) {
      fail(program, rows, count, error);
      return false;
    }
    order =
        IntStream.range(0, keys.size())
            .boxed()
            .sorted(this::compareKeys)
            .mapToInt(Integer::intValue)
            .toArray();
    binding = program.binding;
    return true;
  }

  private int compareKeys(int key, int other) {
    int comparison = 0;
    for (int field = 0; field < constants.length && comparison == 0; field++) {
      comparison = RowOrder.compareNullsLast(constants[field], key, constants[field], other);
    }
    return comparison;
  }

  /** Compares some fields of a row with a range of keys that are equal in the fields before. */
  private Match match(int row, int field, int endField, int from, int to) {
    if (from == to || field == endField) {
      return from == to ? Match.NO : Match.YES;
    }
    Vector column = constants[field];
    Match best = Match.NO;
    int unknown = from;
    if (!values[field].isNull(row)) {
      int first = seek(column, values[field], row, 0, from, to);
      int end = seek(column, values[field], row, 1, first, to);
      best = match(row, field + 1, endField, first, end);
      unknown = column.isNull(order[to - 1]) ? seek(column, column, order[to - 1], 0, end, to) : to;
    }
    while (best == Match.NO && unknown < to) {
      WorkLimit.current().check();
      int end = seek(column, column, order[unknown], 1, unknown, to);
      best = match(row, field + 1, endField, unknown, end) == Match.NO ? Match.NO : Match.UNKNOWN;
      unknown = end;
    }
    return best;
  }

  /** Returns the first key of a range that reaches a value, or with a sign of 1 exceeds it. */
  private int seek(Vector column, Vector value, int row, int sign, int from, int to) {
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (RowOrder.compareNullsLast(column, order[middle], value, row) >= sign) {
        to = middle;
      } else {
        from = middle + 1;
      }
    }
    return from;
  }
}

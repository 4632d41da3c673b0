package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.KeyCasts;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.Expr;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The columns in which a view shows the keys of its groups, as they are or cast to another type.
 *
 * @param columns one for each key, up to the first that is not shown
 */
record ShownKey(List<Integer> columns, List<SqlType> shownTypes, List<SqlType> storedTypes) {
  /** NULLs sort last in a group's key, so none starts with this. */
  private static final byte[] NO_KEY = {0};

  /** Finds the first input columns of a pipeline, which have these types, among its outputs. */
  static ShownKey of(Pipeline output, List<SqlType> keyTypes) {
    List<Integer> columns = new ArrayList<>();
    for (int key = 0; key < keyTypes.size() && columns.size() == key; key++) {
      int wanted = key;
      Stream.concat(
              output.copiesOf(List.of(key)).stream(),
              IntStream.range(0, output.steps().size() == 1 ? output.outputs().size() : 0)
                  .filter(column -> shows(output.outputs().get(column), wanted))
                  .boxed())
          .findFirst()
          .ifPresent(columns::add);
    }
    return new ShownKey(
        List.copyOf(columns), columns.stream().map(output.types()::get).toList(), keyTypes);
  }

  private static boolean shows(Expr value, int key) {
    return switch (value) {
      case Expr.ColumnRef column -> column.index() == key;
      case Expr.Cast cast -> KeyCasts.keepsText(cast) && shows(cast.operand(), key);
      case Expr.Call call when call.function().equals("coalesce") ->
          call.arguments().stream().anyMatch(each -> shows(each, key))
              && call.arguments().stream().allMatch(each -> showsOrIsNull(each, key));
      default -> false;
    };
  }

  /**
   * This is how one aggregate that stands for an outer join of two gives the optional side's key.
   */
  private static boolean showsOrIsNull(Expr value, int key) {
    return value instanceof Expr.Case choice
        ? ExprTrees.isNull(choice.otherwise())
            && choice.results().stream().allMatch(each -> shows(each, key))
        : shows(value, key);
  }

  /** Returns how many of the leading columns have the bytes, and so the order, of their keys. */
  int sameBytesCount() {
    return (int) IntStream.range(0, columns.size()).takeWhile(this::hasSameBytes).count();
  }

  private boolean hasSameBytes(int key) {
    SqlType shown = shownTypes.get(key);
    SqlType stored = storedTypes.get(key);
    return shown.kind() == stored.kind()
        || (stored.kind() != SqlType.Kind.UUID
            && Vector.of(shown).getClass() == Vector.of(stored).getClass());
  }

  /** Returns an encoder of shown values, given one of so many stored ones. */
  KeyEncoder encoder(int count, KeyEncoder ofStored) {
    if (count <= sameBytesCount()) {
      return ofStored;
    }
    return (shown, rowCount, keys) -> {
      BitSet impossible = new BitSet();
      Vector[] stored = new Vector[count];
      Arrays.setAll(
          stored,
          key -> hasSameBytes(key) ? shown[key] : uncast(key, shown[key], rowCount, impossible));
      int[] shards = ofStored.encode(stored, rowCount, keys);
      impossible.stream().forEach(row -> keys.set(row, NO_KEY, 0, NO_KEY.length));
      return shards;
    };
  }

  /**
   * Returns the keys that are cast to some values, and notes those that none is cast to, as "07".
   */
  private Vector uncast(int key, Vector shown, int rowCount, BitSet impossible) {
    SqlType type = storedTypes.get(key);
    Vector stored = Vector.of(type);
    for (int row = 0; row < rowCount; row++) {
      String text = TextFormat.format(shownTypes.get(key), shown, row);
      if (text != null && shown instanceof DecimalVector) {
        text = text.replaceFirst("\\.0*$", "");
      }
      try {
        TextFormat.parse(type, text, stored);
      } catch (SqlException _) {
        stored.addNull();
      }
      if (!Objects.equals(text, TextFormat.format(type, stored, row))) {
        impossible.set(row);
      }
    }
    return stored;
  }
}

package io.tidemark.sql.bind;

import com.google.common.primitives.Ints;
import io.tidemark.plan.Expr;
import io.tidemark.sql.syntax.StatementLimits;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The types of a statement's parameters: declared, or taken from where each is first used. */
public final class Parameters {
  private final List<SqlType> types;

  /** Those whose type came from a {@code char(n)}. */
  private final BitSet padded = new BitSet();

  public Parameters(List<SqlType> declared) {
    this.types = new ArrayList<>(declared);
  }

  /** Binds a token such as {@code $1}. */
  Expr reference(String token) {
    Integer number = Ints.tryParse(token.substring(1));
    if (number == null || number < 1 || number > StatementLimits.PARAMETERS) {
      throw Errors.of(SqlState.UNDEFINED_PARAMETER, "there is no parameter %s", token);
    }
    while (types.size() < number) {
      types.add(SqlType.UNKNOWN);
    }
    return get(number - 1);
  }

  Expr get(int index) {
    Expr.Parameter parameter = new Expr.Parameter(index, types.get(index));
    return padded.get(index) ? PaddedText.usedAgain(parameter) : parameter;
  }

  void markPadded(int index) {
    padded.set(index);
  }

  Expr.Parameter infer(int index, SqlType type) {
    SqlType earlier = types.set(index, type);
    if (!earlier.equals(SqlType.UNKNOWN) && !earlier.equals(type)) {
      throw Errors.of(
          SqlState.AMBIGUOUS_PARAMETER, "inconsistent types deduced for parameter $%d", index + 1);
    }
    return new Expr.Parameter(index, type);
  }

  /** Returns all types, once the statement is bound. */
  public List<SqlType> types() {
    int open = types.indexOf(SqlType.UNKNOWN);
    if (open >= 0) {
      throw Errors.of(
          SqlState.INDETERMINATE_DATATYPE,
          "could not determine data type of parameter $%d",
          open + 1);
    }
    return List.copyOf(types);
  }
}

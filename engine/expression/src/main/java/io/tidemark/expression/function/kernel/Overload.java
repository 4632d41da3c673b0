package io.tidemark.expression.function.kernel;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One implementation of a function.
 *
 * @param strict whether a NULL argument gives NULL, so that the kernel never sees one
 * @param refusal what to name as unsupported if a call resolves to this overload
 */
public record Overload(
    List<SqlType> parameters,
    SqlType result,
    boolean strict,
    Supplier<Kernel> kernels,
    @Nullable String refusal) {
  public Overload(
      List<SqlType> parameters, SqlType result, boolean strict, Supplier<Kernel> kernels) {
    this(parameters, result, strict, kernels, null);
  }

  /** Returns an overload that PostgreSQL has. Without it, a call would resolve to another one. */
  public static Overload refused(String construct, List<SqlType> parameters) {
    return new Overload(
        parameters,
        SqlType.UNKNOWN,
        true,
        () -> {
          throw SqlException.unsupported(construct);
        },
        construct);
  }

  /** Returns a strict overload whose kernel keeps no state. */
  public static Overload of(List<SqlType> parameters, SqlType result, Kernel kernel) {
    return new Overload(parameters, result, true, () -> kernel);
  }

  /** Returns a strict overload that computes one row at a time. */
  public static Overload byRow(
      List<SqlType> parameters, SqlType result, Arguments.Formula formula) {
    return of(parameters, result, Arguments.kernel(formula));
  }

  /** Returns this overload with NULL arguments passed to its kernel. */
  public Overload seeingNulls() {
    return new Overload(parameters, result, false, kernels);
  }

  /** Returns the parameters' types, but an argument's own where only its precision differs. */
  public List<SqlType> parametersFor(List<SqlType> arguments) {
    return IntStream.range(0, parameters.size())
        .mapToObj(i ->
            Coercions.unconstrained(arguments.get(i)).equals(parameters.get(i))
                ? arguments.get(i)
                : parameters.get(i))
        .toList();
  }
}

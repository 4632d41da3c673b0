package io.tidemark.sql.bind;

import static io.tidemark.sql.bind.Terms.call;
import static io.tidemark.sql.bind.Terms.integer;

import io.tidemark.plan.Expr;
import io.tidemark.types.CatalogType;
import java.util.List;

/** Binds the subscripts and bounds of arrays. Those of the catalog's keys start at 0. */
public final class Subscripts {
  private Subscripts() {}

  /** Binds {@code array_lower} or {@code array_upper}. */
  public static Expr bound(String name, List<Expr> arguments, Typing typing) {
    Expr bound = typing.call(name, arguments);
    return startsAtZero(arguments.getFirst()) ? call("-", bound, integer(1)) : bound;
  }

  /** Binds a subscript, which for an int2vector starts at 0. */
  public static Expr subscript(Expr array, Expr index, Typing typing) {
    return typing.call(
        "[]", array, startsAtZero(array) ? typing.call("+", index, integer(1)) : index);
  }

  private static boolean startsAtZero(Expr array) {
    return array.type().equals(CatalogType.INT2VECTOR.type());
  }
}

package io.tidemark.expression.function;

import io.tidemark.types.SqlType;
import java.util.List;

/**
 * The overload that a call resolved to.
 *
 * @param parameters the type that each argument must have. It is the argument's own type, with its
 *     precision, where no cast is needed.
 */
public record Signature(List<SqlType> parameters, SqlType result) {}

package io.tidemark.plan.catalog;

import static java.util.Objects.requireNonNull;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import io.tidemark.types.text.TextFormat;
import io.tidemark.types.text.Zone;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** A constant that EXECUTE gives for a parameter. */
public record WrittenArgument(@Nullable String text, boolean isNumber) {
  /** Returns it as a text of a type. A number is cast as by INSERT, so its spelling is lost. */
  public @Nullable String as(SqlType type) {
    if (!isNumber) {
      return text;
    }
    String plain =
        requireNonNull(
            TextFormat.format(
                SqlType.NUMERIC, TextFormat.parse(SqlType.NUMERIC, text, Zone.UTC), 0, Zone.UTC));
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT ->
          new BigDecimal(plain).setScale(0, RoundingMode.HALF_UP).toPlainString();
      case NUMERIC, REAL, DOUBLE, TEXT, VARCHAR, UNKNOWN -> plain;
      default ->
          throw new SqlException(
              SqlState.DATATYPE_MISMATCH,
              "the number %s cannot be coerced to the expected type %s"
                  .formatted(text, TypeNames.of(type)));
    };
  }
}

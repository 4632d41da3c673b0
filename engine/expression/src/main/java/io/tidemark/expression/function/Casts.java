package io.tidemark.expression.function;

import static java.util.Objects.requireNonNull;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.expression.function.kernel.Category;
import io.tidemark.expression.function.kernel.Coercions;
import io.tidemark.expression.function.kernel.Kernel;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.expression.function.kernel.RowLimits;
import io.tidemark.expression.function.number.FloatArithmetic;
import io.tidemark.expression.function.number.IntegerRange;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.Decimals;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.Interval;
import io.tidemark.types.LongVector;
import io.tidemark.types.NonFinite;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import io.tidemark.types.TimesOfDay;
import io.tidemark.types.Timestamps;
import io.tidemark.types.Vector;
import io.tidemark.types.WorkLimit;
import io.tidemark.types.text.TextFormat;
import io.tidemark.types.text.Zone;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts values between types. */
public final class Casts {
  private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);
  private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  private static final int ELEMENTS_AT_ONCE = 256;

  private Casts() {}

  /** Tells whether a vector of one type is, as it stands, the cast's result. */
  public static boolean changesNothing(SqlType from, SqlType to) {
    if (from.element() != null && to.element() != null) {
      return changesNothing(from.element(), to.element());
    }
    if (from.equals(to) || to.precision() != SqlType.ANY || to.isPadded()) {
      return from.equals(to);
    }
    return from.kind() == to.kind()
        || switch (from.kind()) {
          case BOOLEAN -> to.kind() == Kind.INTEGER;
          case SMALLINT, INTEGER -> to.kind() == Kind.INTEGER || to.kind() == Kind.BIGINT;
          case REAL -> to.kind() == Kind.DOUBLE;
          case TEXT, VARCHAR, UNKNOWN -> isText(to);
          case TIMESTAMP, TIMESTAMPTZ ->
              to.kind() == Kind.TIMESTAMP || to.kind() == Kind.TIMESTAMPTZ;
          default -> false;
        };
  }

  /** Returns a cast that changes something. */
  public static Overload of(SqlType from, SqlType to) {
    if (!Coercions.allows(from, to, CastContext.EXPLICIT)) {
      throw Coercions.cannotCast(from, to);
    }
    return new Overload(List.of(from), to, true, () -> kernel(from, to, Zone.UTC));
  }

  static Kernel kernel(SqlType from, SqlType to, Zone zone) {
    if (isText(from) || isText(to) || Coercions.isJson(to)) {
      return throughText(from.isPadded() && isText(to) ? SqlType.TEXT : from, to, zone);
    }
    if (from.kind() == Kind.JSONB) {
      return JsonValues.castTo(to);
    }
    if (to.isRoundedTimestamp()) {
      return Arguments.longKernel(a -> {
        long local = localTime(from, a.integer(0), zone);
        return Timestamps.round(to, to.kind() == Kind.TIMESTAMP ? local : zone.toInstant(local));
      });
    }
    return switch (to.kind()) {
      case BOOLEAN -> Arguments.kernel(a -> a.integer(0) != 0);
      case SMALLINT, INTEGER, BIGINT -> toInteger(from, to);
      case NUMERIC -> toNumeric(from, to);
      case REAL, DOUBLE -> toFloat(from, to);
      case DATE ->
          Arguments.longKernel(a ->
              Timestamps.isFinite(a.integer(0))
                  ? Timestamps.dayOf(localTime(from, a.integer(0), zone))
                  : a.integer(0));
      case TIME -> Arguments.kernel(a -> timeOfDay(from, to, a, zone));
      case INTERVAL -> Arguments.kernel(a -> new Interval(0, 0, a.integer(0)));
      case TIMESTAMP -> Arguments.longKernel(a -> localTime(from, a.integer(0), zone));
      case TIMESTAMPTZ ->
          Arguments.longKernel(a -> zone.toInstant(localTime(from, a.integer(0), zone)));
      default -> elementwise(requireNonNull(from.element()), requireNonNull(to.element()), zone);
    };
  }

  /** An infinite timestamp has no time of day. */
  private static @Nullable Long timeOfDay(SqlType from, SqlType to, Arguments value, Zone zone) {
    if (from.kind() == Kind.TIME) {
      return TimesOfDay.of(to, value.integer(0));
    } else if (from.kind() == Kind.INTERVAL) {
      return TimesOfDay.of(to, Timestamps.microsOfDay(value.interval(0).micros()));
    }
    return Timestamps.isFinite(value.integer(0))
        ? TimesOfDay.of(to, Timestamps.microsOfDay(localTime(from, value.integer(0), zone)))
        : null;
  }

  private static long localTime(SqlType type, long value, Zone zone) {
    if (type.kind() == Kind.DATE && Timestamps.isFinite(value)) {
      return Timestamps.timestamp(value, 0);
    }
    return type.kind() == Kind.TIMESTAMPTZ && !zone.isUtc() ? zone.toLocal(value) : value;
  }

  private static boolean isText(SqlType type) {
    return Category.of(type.kind()) == Category.STRING || type.kind() == Kind.UNKNOWN;
  }

  private static Kernel.Limited throughText(SqlType from, SqlType to, Zone zone) {
    BytesVector text = new BytesVector();
    Vector value = Vector.of(to);
    return (arguments, rows, count, result, limits) -> {
      WorkLimit work = WorkLimit.current();
      for (int i = 0; i < count; i++) {
        work.check();
        text.clear();
        value.clear();
        if (from.kind() == Kind.BOOLEAN) {
          text.add(((LongVector) arguments[0]).values[rows[i]] != 0 ? "true" : "false");
        } else {
          TextFormat.format(from, arguments[0], rows[i], zone, text);
        }
        if (limits == RowLimits.VIEW) {
          Decimals.checkCheap(to, text.data, text.starts[0], text.lengths[0]);
        }
        TextFormat.parse(to, text.data, text.starts[0], text.lengths[0], zone, value);
        result.setFrom(rows[i], value, 0);
      }
    };
  }

  private static Kernel toInteger(SqlType from, SqlType to) {
    IntegerRange range = IntegerRange.of(to);
    return Arguments.longKernel(
        switch (from.kind()) {
          case NUMERIC ->
              a -> range.check(a.decimal(0).setScale(0, RoundingMode.HALF_UP).unscaledValue());
          case REAL, DOUBLE -> a -> range.check(Math.rint(a.real(0)));
          default -> a -> range.check(a.integer(0));
        });
  }

  private static Kernel toNumeric(SqlType from, SqlType to) {
    MathContext digits = from.kind() == Kind.REAL ? REAL_DIGITS : DOUBLE_DIGITS;
    return (arguments, rows, count, result) -> {
      DecimalVector decimals = (DecimalVector) result;
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        if (arguments[0] instanceof LongVector longs) {
          decimals.set(row, longs.values[row], 0);
        } else if (arguments[0] instanceof DoubleVector doubles) {
          decimals.set(row, toDecimal(doubles.values[row], digits));
        } else {
          decimals.setFrom(row, arguments[0], row);
        }
        Decimals.enforce(to, decimals, row);
      }
    };
  }

  private static BigDecimal toDecimal(double value, MathContext digits) {
    if (!Double.isFinite(value)) {
      return NonFinite.of(value).standIn();
    }
    return new BigDecimal(value).round(digits).stripTrailingZeros();
  }

  private static Kernel toFloat(SqlType from, SqlType to) {
    boolean real = to.kind() == Kind.REAL;
    return switch (from.kind()) {
      case NUMERIC ->
          Arguments.kernel(a -> {
            DecimalVector numbers = (DecimalVector) a.vector(0);
            long digits = numbers.unscaled[a.row()];
            int scale = numbers.scales[a.row()];
            // Both operands are exact, so the quotient is rounded only once.
            if (!real && scale != DecimalVector.WIDE && digits == (digits << 10) >> 10) {
              return (double) digits / Decimals.powerOfTen(scale);
            }
            if (!numbers.isFinite(a.row())) {
              return numbers.nonFinite(a.row()).toDouble();
            }
            BigDecimal exact = a.decimal(0);
            return FloatArithmetic.checked(
                real ? exact.floatValue() : exact.doubleValue(), false, exact.signum() == 0);
          });
      case DOUBLE ->
          Arguments.kernel(a ->
              FloatArithmetic.checked(
                  (float) a.real(0), Double.isInfinite(a.real(0)), a.real(0) == 0));
      default ->
          Arguments.kernel(a -> real ? (double) (float) a.integer(0) : (double) a.integer(0));
    };
  }

  private static Kernel elementwise(SqlType given, SqlType to, Zone zone) {
    Kernel element = kernel(given, to, zone);
    return Arguments.kernel(a -> {
      Vector source = a.array(0);
      Vector target = Vector.of(to);
      target.reset(source.size);
      IntStream.range(0, source.size).filter(source::isNull).forEach(target::setNull);
      int[] present = IntStream.range(0, source.size).filter(i -> !source.isNull(i)).toArray();
      // A few bytes of text can become a number or a document of kilobytes.
      long bytes = 0;
      for (int from = 0; from < present.length; from += ELEMENTS_AT_ONCE) {
        int[] some =
            Arrays.copyOfRange(present, from, Math.min(present.length, from + ELEMENTS_AT_ONCE));
        element.apply(new Vector[] {source}, some, some.length, target, a.limits());
        bytes += Arrays.stream(some).mapToLong(target::memoryBytes).sum();
        a.limits().checkArray(bytes);
      }
      return target;
    });
  }
}

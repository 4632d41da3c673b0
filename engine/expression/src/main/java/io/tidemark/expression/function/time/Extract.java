package io.tidemark.expression.function.time;

import static io.tidemark.types.SqlType.DATE;
import static io.tidemark.types.SqlType.DOUBLE;
import static io.tidemark.types.SqlType.INTERVAL;
import static io.tidemark.types.SqlType.NUMERIC;
import static io.tidemark.types.SqlType.TEXT;
import static io.tidemark.types.SqlType.TIME;
import static io.tidemark.types.SqlType.TIMESTAMP;
import static io.tidemark.types.SqlType.TIMESTAMPTZ;
import static io.tidemark.types.Timestamps.MICROS_PER_HOUR;
import static io.tidemark.types.Timestamps.MICROS_PER_MINUTE;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.types.Interval;
import io.tidemark.types.LongVector;
import io.tidemark.types.NonFinite;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.TimeField;
import io.tidemark.types.Timestamps;
import io.tidemark.types.TypeNames;
import io.tidemark.types.text.Zone;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The functions {@code extract} and {@code date_part}. */
public final class Extract {
  private static final long SECONDS_PER_DAY = 86_400;
  private static final long SECONDS_PER_YEAR = 31_557_600;
  private static final Set<String> OF_DAYS = Set.of("dow", "isodow", "doy", "isoyear");
  private static final Set<String> OF_ZONES =
      Set.of("timezone", "timezone_hour", "timezone_minute");

  private Extract() {}

  public static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
      registry.add(
          "extract", List.of(TEXT, type), NUMERIC, withInfinity(true, a -> extract(type, a)));
      if (type.equals(DATE)) {
        registry.add(
            "date_part",
            List.of(TEXT, type),
            DOUBLE,
            withInfinity(
                false,
                a ->
                    ofTimestamp(field(a), TIMESTAMP, Timestamps.timestamp(a.integer(1), 0))
                        .doubleValue()));
      } else {
        registry.add(
            "date_part",
            List.of(TEXT, type),
            DOUBLE,
            withInfinity(false, a -> extract(type, a).doubleValue()));
      }
    }
  }

  /** Of an infinite time, the fields that only rise are infinite, and the others are NULL. */
  public static Arguments.Formula withInfinity(boolean exact, Arguments.Formula finite) {
    return a -> {
      if (!(a.vector(1) instanceof LongVector) || Timestamps.isFinite(a.integer(1))) {
        return finite.apply(a);
      }
      String field = field(a);
      boolean rises =
          Set.of("epoch", "isoyear", "julian").contains(field)
              || (!OF_DAYS.contains(field)
                  && !OF_ZONES.contains(field)
                  && DateTrunc.unit(field, TIMESTAMP).compareTo(TimeField.YEAR) >= 0);
      NonFinite value = NonFinite.ofDigit(Long.signum(a.integer(1)));
      return !rises ? null : exact ? value : (Object) value.toDouble();
    };
  }

  private static String field(Arguments arguments) {
    return arguments.text(0).toLowerCase(Locale.ROOT);
  }

  private static BigDecimal extract(SqlType type, Arguments arguments) {
    return switch (type.kind()) {
      case DATE -> BigDecimal.valueOf(ofDay(field(arguments), type, arguments.integer(1)));
      case TIME -> ofTimeOfDay(field(arguments), arguments.integer(1));
      case INTERVAL -> ofInterval(field(arguments), arguments.interval(1));
      default -> ofTimestamp(field(arguments), type, arguments.integer(1));
    };
  }

  /** Extracts a field of an instant's local time, or of the zone's offset at that instant. */
  public static BigDecimal inZone(Arguments arguments, Zone zone) {
    String field = field(arguments);
    long instant = arguments.integer(1);
    return switch (field) {
      case "epoch" -> ofTimestamp(field, TIMESTAMPTZ, instant);
      case "timezone" -> BigDecimal.valueOf(zone.offsetAt(instant));
      case "timezone_hour" -> BigDecimal.valueOf(zone.offsetAt(instant) / 3600);
      case "timezone_minute" -> BigDecimal.valueOf(zone.offsetAt(instant) / 60 % 60);
      default -> ofTimestamp(field, TIMESTAMPTZ, zone.toLocal(instant));
    };
  }

  private static BigDecimal ofTimestamp(String field, SqlType type, long timestamp) {
    if (field.equals("epoch")) {
      return BigDecimal.valueOf(timestamp, 6);
    }
    if (type.equals(TIMESTAMPTZ) && OF_ZONES.contains(field)) {
      return BigDecimal.ZERO;
    }
    BigDecimal time = ofTime(field, Timestamps.microsOfDay(timestamp));
    return time != null
        ? time
        : BigDecimal.valueOf(ofDay(field, type, Timestamps.dayOf(timestamp)));
  }

  private static BigDecimal ofTimeOfDay(String field, long micros) {
    BigDecimal value =
        field.equals("epoch") ? BigDecimal.valueOf(micros, 6) : ofTime(field, micros);
    if (value == null) {
      var _ = unit(field, TIME);
      throw notFor(field, TIME);
    }
    return value;
  }

  private static @Nullable BigDecimal ofTime(String field, long micros) {
    return switch (TimeField.find(field).orElse(TimeField.DAY)) {
      case MICROSECOND -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE);
      case MILLISECOND -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE, 3);
      case SECOND -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE, 6);
      case MINUTE -> BigDecimal.valueOf(micros / MICROS_PER_MINUTE % 60);
      case HOUR -> BigDecimal.valueOf(micros / MICROS_PER_HOUR);
      default -> null;
    };
  }

  private static long ofDay(String field, SqlType type, long day) {
    LocalDate date = LocalDate.ofEpochDay(day);
    return switch (field) {
      case "epoch" -> day * SECONDS_PER_DAY;
      case "dow" -> date.getDayOfWeek().getValue() % 7;
      case "isodow" -> date.getDayOfWeek().getValue();
      case "doy" -> date.getDayOfYear();
      case "isoyear" -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
      default ->
          switch (unit(field, type)) {
            case DAY -> date.getDayOfMonth();
            case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case MONTH -> date.getMonthValue();
            case QUARTER -> date.get(IsoFields.QUARTER_OF_YEAR);
            case YEAR -> skipZero(date.getYear());
            case DECADE -> Math.floorDiv(date.getYear(), 10);
            case CENTURY -> skipZero(Math.ceilDiv(date.getYear(), 100));
            case MILLENNIUM -> skipZero(Math.ceilDiv(date.getYear(), 1000));
            default -> throw notFor(field, type);
          };
    };
  }

  private static BigDecimal ofInterval(String field, Interval span) {
    if (field.equals("epoch")) {
      long days = (long) (span.months() % 12) * Timestamps.DAYS_PER_MONTH + span.days();
      return BigDecimal.valueOf((span.months() / 12) * SECONDS_PER_YEAR + days * SECONDS_PER_DAY)
          .add(BigDecimal.valueOf(span.micros(), 6));
    }
    BigDecimal time = ofTime(field, span.micros());
    if (time != null) {
      return time;
    }
    TimeField unit = unit(field, INTERVAL);
    return BigDecimal.valueOf(
        switch (unit) {
          case DAY -> span.days();
          case WEEK -> throw notFor(field, INTERVAL);
          case MONTH -> span.months() % 12;
          case QUARTER -> span.months() % 12 / 3 + 1;
          default -> span.months() / unit.length().months();
        });
  }

  private static TimeField unit(String field, SqlType type) {
    if (OF_DAYS.contains(field) || OF_ZONES.contains(field) || field.equals("julian")) {
      throw notFor(field, type);
    }
    return DateTrunc.unit(field, type);
  }

  /** The calendar has no year, century or millennium 0. */
  private static int skipZero(int number) {
    return number > 0 ? number : number - 1;
  }

  private static SqlException notFor(String field, SqlType type) {
    return SqlException.unsupported("unit \"%s\" for type %s".formatted(field, TypeNames.of(type)));
  }
}

package io.tidemark.expression.function;

import static io.tidemark.types.SqlType.DATE;
import static io.tidemark.types.SqlType.DOUBLE;
import static io.tidemark.types.SqlType.INTERVAL;
import static io.tidemark.types.SqlType.NUMERIC;
import static io.tidemark.types.SqlType.TEXT;
import static io.tidemark.types.SqlType.TIME;
import static io.tidemark.types.SqlType.TIMESTAMP;
import static io.tidemark.types.SqlType.TIMESTAMPTZ;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Kernel;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.expression.function.kernel.RowLimits;
import io.tidemark.expression.function.time.DateTrunc;
import io.tidemark.expression.function.time.Extract;
import io.tidemark.expression.function.time.TimeArithmetic;
import io.tidemark.expression.function.time.TimeFunctions;
import io.tidemark.expression.function.time.TimePatterns;
import io.tidemark.expression.function.time.TimeReader;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Interval;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.Vector;
import io.tidemark.types.text.Zone;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * The functions that take a time zone as an argument. {@link Zoning} writes most of their calls.
 */
final class ZoneFunctions {
  private ZoneFunctions() {}

  static void register(FunctionRegistry registry) {
    registerConversions(registry);
    List<SqlType> unitAndTime = List.of(TEXT, TIMESTAMPTZ, TEXT);
    add(registry, "date_trunc", unitAndTime, 2, TIMESTAMPTZ, DateTrunc::inZone);
    add(
        registry,
        "extract" + Zoning.IN_ZONE,
        unitAndTime,
        2,
        NUMERIC,
        zone -> Arguments.kernel(Extract.withInfinity(true, a -> Extract.inZone(a, zone))));
    add(
        registry,
        "date_part" + Zoning.IN_ZONE,
        unitAndTime,
        2,
        DOUBLE,
        zone ->
            Arguments.kernel(
                Extract.withInfinity(false, a -> Extract.inZone(a, zone).doubleValue())));
    add(
        registry,
        "to_char" + Zoning.IN_ZONE,
        List.of(TIMESTAMPTZ, TEXT, TEXT),
        2,
        TEXT,
        zone -> Arguments.kernel(new TimePatterns(zone)));
    add(
        registry,
        "age" + Zoning.IN_ZONE,
        List.of(TIMESTAMPTZ, TIMESTAMPTZ, TEXT),
        2,
        INTERVAL,
        zone -> Arguments.kernel(a -> TimeFunctions.age(a.integer(0), a.integer(1), zone)));
    add(
        registry,
        Zoning.ADD,
        List.of(TIMESTAMPTZ, INTERVAL, TEXT),
        2,
        TIMESTAMPTZ,
        zone -> Arguments.longKernel(a -> TimeArithmetic.shift(a.integer(0), a.interval(1), zone)));
    for (boolean revised : List.of(false, true)) {
      add(
          registry,
          FunctionRegistry.revision("to_timestamp" + Zoning.IN_ZONE, revised),
          List.of(TEXT, TEXT, TEXT),
          2,
          TIMESTAMPTZ,
          zone -> TimeReader.inZone(zone, revised));
    }
    add(
        registry,
        Sequences.SERIES + Zoning.IN_ZONE,
        List.of(TIMESTAMPTZ, TIMESTAMPTZ, INTERVAL, TEXT),
        3,
        SqlType.arrayOf(TIMESTAMPTZ),
        Sequences::inZone);
    for (SqlType element : List.of(TEXT, DATE, TIME, TIMESTAMP, TIMESTAMPTZ)) {
      for (SqlType to : List.of(element, SqlType.arrayOf(element))) {
        registry.addGeneric(
            Zoning.castName(to),
            types -> overload(types, 1, to, zone -> Casts.kernel(types.getFirst(), to, zone)));
      }
    }
  }

  private static void registerConversions(FunctionRegistry registry) {
    List<SqlType> ofInstant = List.of(TEXT, TIMESTAMPTZ);
    List<SqlType> ofLocal = List.of(TEXT, TIMESTAMP);
    add(
        registry,
        "timezone",
        ofInstant,
        0,
        TIMESTAMP,
        zone -> Arguments.longKernel(a -> zone.toLocal(a.integer(1))));
    add(
        registry,
        "timezone",
        ofLocal,
        0,
        TIMESTAMPTZ,
        zone -> Arguments.longKernel(a -> zone.toInstant(a.integer(1))));
    registry.add(
        "timezone",
        List.of(INTERVAL, TIMESTAMPTZ),
        TIMESTAMP,
        Arguments.longKernel(a -> shifted(a.integer(1), 1, a.interval(0))));
    registry.add(
        "timezone",
        List.of(INTERVAL, TIMESTAMP),
        TIMESTAMPTZ,
        Arguments.longKernel(a -> shifted(a.integer(1), -1, a.interval(0))));
  }

  private static long shifted(long timestamp, int sign, Interval offset) {
    if (offset.months() != 0 || offset.days() != 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "interval time zone must not include months or days");
    }
    long micros = offset.micros() - offset.micros() % Timestamps.MICROS_PER_SECOND;
    return TimeArithmetic.shift(timestamp, new Interval(0, 0, sign * micros), Zone.UTC);
  }

  private static void add(
      FunctionRegistry registry,
      String name,
      List<SqlType> parameters,
      int zoneArgument,
      SqlType result,
      Function<Zone, Kernel> kernels) {
    registry.add(name, overload(parameters, zoneArgument, result, kernels));
  }

  private static Overload overload(
      List<SqlType> parameters, int zoneArgument, SqlType result, Function<Zone, Kernel> kernels) {
    return new Overload(parameters, result, true, () -> new ByZone(zoneArgument, kernels));
  }

  /** Gives each run of rows that name one zone to that zone's kernel, and keeps the last kernel. */
  private static final class ByZone implements Kernel.Limited {
    private final int zoneArgument;
    private final Function<Zone, Kernel> kernels;
    private String name = Zone.UTC.name();
    private Kernel kernel;

    ByZone(int zoneArgument, Function<Zone, Kernel> kernels) {
      this.zoneArgument = zoneArgument;
      this.kernels = kernels;
      kernel = kernels.apply(Zone.UTC);
    }

    @Override
    public void apply(Vector[] arguments, int[] rows, int count, Vector result, RowLimits limits) {
      BytesVector names = (BytesVector) arguments[zoneArgument];
      int from = 0;
      while (from < count) {
        int first = rows[from];
        int to = from + 1;
        // All rows of a constant share one slice.
        while (to < count
            && names.starts[rows[to]] == names.starts[first]
            && names.lengths[rows[to]] == names.lengths[first]) {
          to++;
        }
        String wanted = names.text(first);
        if (!wanted.equals(name)) {
          kernel = kernels.apply(Zone.ofArgument(wanted));
          name = wanted;
        }
        kernel.apply(
            arguments,
            from == 0 ? rows : Arrays.copyOfRange(rows, from, to),
            to - from,
            result,
            limits);
        from = to;
      }
    }
  }
}

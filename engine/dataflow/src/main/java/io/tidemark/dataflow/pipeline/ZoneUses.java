package io.tidemark.dataflow.pipeline;

import io.tidemark.expression.function.Zoning;
import io.tidemark.plan.Expr;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.JdkZones;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds the time zones in which expressions compute, and tells their rules apart. */
public final class ZoneUses {
  /** Stands for a zone that each row names for itself. Shards store this text. */
  public static final String ANY_ZONE = "any time zone";

  private ZoneUses() {}

  /** Returns each zone once, as it was written. */
  public static List<String> in(List<Expr> expressions) {
    return ExprTrees.nodes(expressions).stream().flatMap(ZoneUses::zoneOf).distinct().toList();
  }

  /** Returns a text that changes with the rules of such a zone. */
  public static String rulesOf(String zone) {
    return zone.equals(ANY_ZONE) ? Zone.rulesVersion() : checksum(zone, Zone::rulesChecksum);
  }

  /** Returns that text for the JDK's rules, which releases up to 0.3.0 used. */
  public static String jdkRulesOf(String zone) {
    return zone.equals(ANY_ZONE)
        ? JdkZones.rulesVersion()
        : checksum(zone, JdkZones::rulesChecksum);
  }

  private static String checksum(String zone, Function<Zone, String> checksum) {
    try {
      return checksum.apply(Zone.ofArgument(zone));
    } catch (SqlException _) {
      // Its rows fail.
      return "";
    }
  }

  private static Stream<String> zoneOf(Expr expr) {
    if (!(expr instanceof Expr.Call(String function, List<Expr> arguments, _))
        || !(function.equals("timezone")
            || function.endsWith(Zoning.IN_ZONE)
            || (function.equals("date_trunc") && arguments.size() == 3))) {
      return Stream.empty();
    }
    Expr zone = function.equals("timezone") ? arguments.getFirst() : arguments.getLast();
    return zone.type().equals(SqlType.INTERVAL) ? Stream.empty() : valuesOf(zone);
  }

  private static Stream<String> valuesOf(Expr zone) {
    return switch (zone) {
      case Expr.Literal literal -> Stream.ofNullable(literal.text());
      case Expr.Case choice ->
          Stream.concat(choice.results().stream(), Stream.of(choice.otherwise()))
              .flatMap(ZoneUses::valuesOf);
      default -> Stream.of(ANY_ZONE);
    };
  }
}

package io.tidemark.checker.timing;

import io.tidemark.checker.history.Clock;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Prints the worst figures for each kind of fault. */
public final class CostTable {
  private static final String ROW = "%-28s %5s %12s %12s %12s %10s %9s %12s\n";

  private CostTable() {}

  public static String of(List<FaultCost> costs) {
    StringBuilder table =
        new StringBuilder(
            ROW.formatted(
                "Fault (worst of each)",
                "count",
                "no commits",
                "on healing",
                "fresh after",
                "recovered",
                "failures",
                "longest wait"));
    costs.stream()
        .collect(
            Collectors.groupingBy(cost -> cost.fault().name(), TreeMap::new, Collectors.toList()))
        .forEach((name, same) ->
            table.append(
                ROW.formatted(
                    name,
                    same.size(),
                    worst(same, FaultCost::stall),
                    worst(same, FaultCost::stallOnHealing),
                    worst(same, FaultCost::staleFor),
                    worst(same, cost -> cost.fault().recovered() - cost.fault().healed()),
                    same.stream().mapToLong(FaultCost::failures).max().orElse(0),
                    worst(same, FaultCost::longestWait))));
    return table.toString();
  }

  private static String worst(List<FaultCost> costs, ToLongFunction<FaultCost> figure) {
    return Clock.seconds(costs.stream().mapToLong(figure).max().orElse(0));
  }
}

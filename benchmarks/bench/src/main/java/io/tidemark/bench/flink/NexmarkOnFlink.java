package io.tidemark.bench.flink;

import io.tidemark.bench.backlog.Effort;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs Nexmark's queries on Flink. */
public final class NexmarkOnFlink {
  private static final Tuning BEST =
      Tuning.parse("state=changelog,phases=2,batch=50000,collector=Parallel");

  private static final Pattern SUMMARISES = Pattern.compile("GROUP BY|OVER \\(");

  private NexmarkOnFlink() {}

  /** Prints a line for each run, and compares Tidemark's efforts with each query's best run. */
  public static void compare(Flink flink, Tuning.Options tunings, Map<String, Effort> ours)
      throws IOException, InterruptedException {
    List<String> script = flink.script("nexmark.sql");
    List<String> tables = script.stream().filter(sql -> sql.startsWith("CREATE TABLE")).toList();
    List<Double> ratios = new ArrayList<>();
    for (Map.Entry<String, Effort> query : ours.entrySet()) {
      String name = query.getKey();
      List<String> views =
          script.stream().filter(sql -> sql.startsWith("CREATE VIEW " + name + " ")).toList();
      List<String> job = Stream.concat(tables.stream(), views.stream()).toList();
      double ratio =
          flink.bestRatio("%-4s".formatted(name), _ -> job, tunings, BEST, query.getValue());
      if (SUMMARISES.matcher(views.getFirst()).find()) {
        ratios.add(ratio);
      }
    }
    System.out.printf(
        Locale.ROOT,
        "Over the %d queries that aggregate or rank, Tidemark does %.2f times as many as Flink's best (geometric mean)%n",
        ratios.size(),
        Math.exp(ratios.stream().mapToDouble(Math::log).average().orElse(0)));
  }
}

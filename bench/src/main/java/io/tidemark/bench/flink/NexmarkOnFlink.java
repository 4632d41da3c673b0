package io.tidemark.bench.flink;

import io.tidemark.bench.backlog.Effort;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Runs on Flink those of Nexmark's queries that peer/scripts/nexmark.sql has. */
public final class NexmarkOnFlink {
  private static final Tuning BEST =
      Tuning.parse("state=changelog,phases=2,batch=50000,collector=Parallel");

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
      if (!views.isEmpty()) {
        List<String> job = Stream.concat(tables.stream(), views.stream()).toList();
        ratios.add(bestRatio(flink, tunings, name, job, query.getValue()));
      }
    }
    System.out.printf(
        Locale.ROOT,
        "Over %d queries, Tidemark does %.2f times as many as Flink's best (geometric mean)%n",
        ratios.size(),
        Math.exp(ratios.stream().mapToDouble(Math::log).average().orElse(0)));
  }

  private static double bestRatio(
      Flink flink, Tuning.Options tunings, String name, List<String> job, Effort ours)
      throws IOException, InterruptedException {
    double best = Double.POSITIVE_INFINITY;
    for (Tuning departures : tunings.all()) {
      Tuning tuning = departures.over(BEST);
      Flink.Result theirs = flink.run(job, tuning, ours.events());
      double ratio = theirs.effort().cpuSeconds() / ours.cpuSeconds();
      best = Math.min(best, ratio);
      System.out.printf(
          Locale.ROOT,
          "Flink %-4s%s; Tidemark does %.2f times as many; %s%n",
          name,
          theirs.describe(),
          ratio,
          tuning.describe());
    }
    return best;
  }
}

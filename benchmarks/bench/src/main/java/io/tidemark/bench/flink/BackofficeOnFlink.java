package io.tidemark.bench.flink;

import io.tidemark.bench.backlog.Effort;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Runs Marrowgate's back office and main job on Flink. */
public final class BackofficeOnFlink {
  /** The changelog writes a ranking's whole partition at each change, and soon fills the disk. */
  private static final Tuning BEST =
      Tuning.parse("state=heap,phases=1,batch=50000,collector=Parallel");

  private BackofficeOnFlink() {}

  /** Prints a line for each run. */
  public static void compare(Flink flink, Tuning.Options tunings, Effort ours)
      throws IOException, InterruptedException {
    List<String> job =
        Stream.of("marrowgate-rewritten.sql", "backoffice.sql")
            .map(flink::script)
            .flatMap(List::stream)
            .toList();
    var _ = flink.bestRatio("   ", _ -> job, tunings, BEST, ours);
  }
}

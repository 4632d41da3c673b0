package io.tidemark.checker;

import io.tidemark.checker.checks.Verdict;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.History;
import io.tidemark.checker.history.HistoryFile;
import io.tidemark.checker.timing.CostTable;
import io.tidemark.checker.timing.FaultCost;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Checks a history against each promise.")
final class VerifyCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "A history, and any files that list its faults.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--unlisted-faults",
      description = "Assumes that any node may have failed at any time while the load ran.")
  private boolean unlistedFaults;

  @Override
  public Integer call() throws IOException {
    History history = HistoryFile.read(files);
    if (history.all(Entry.Finish.class).findAny().isEmpty()) {
      throw new IllegalArgumentException(
          "the history is incomplete: requests that were under way are missing from it");
    }
    return report(unlistedFaults ? history.withUnlistedFaults() : history);
  }

  /** Prints the faults' costs and the verdict, and returns the exit status. */
  static int report(History history) {
    Verdict verdict = Verdict.of(history);
    System.out.println(CostTable.of(FaultCost.of(history)));
    System.out.printf(
        Locale.ROOT,
        "%d faults, %,d events, %,d requests\n%s",
        history.faults().size(),
        history.all(Entry.Ingest.class).mapToLong(Entry.Ingest::count).sum(),
        history.all(Entry.Request.class).count(),
        verdict);
    return verdict.broken().isEmpty() ? 0 : 1;
  }
}

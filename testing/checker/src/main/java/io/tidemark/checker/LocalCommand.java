package io.tidemark.checker;

import io.tidemark.checker.faults.Cluster;
import io.tidemark.checker.faults.FaultKind;
import io.tidemark.checker.faults.Injector;
import io.tidemark.checker.faults.Layout;
import io.tidemark.checker.history.HistoryFile;
import io.tidemark.checker.workload.BackupDrill;
import io.tidemark.checker.workload.Load;
import io.tidemark.checker.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "local",
    description =
        "Starts a broker and a cluster, injects faults under load, and checks the record.")
final class LocalCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "A new folder for the history, logs and data.")
  private Path dir = Path.of("");

  @Option(
      names = "--faults",
      paramLabel = "N",
      description = "How many to inject. Default: ${DEFAULT-VALUE}.")
  private int faults = FaultKind.values().length;

  @Option(
      names = "--kinds",
      split = ",",
      paramLabel = "KIND",
      description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<FaultKind> kinds = new ArrayList<>(List.of(FaultKind.values()));

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Fixes the faults' order and choices. Default: a new one.")
  private long seed = new Random().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--restore",
      description =
          "Keeps a continuous backup, and at the end checks a cluster that is restored from it.")
  private boolean restore;

  @Mixin private Layout layout = new Layout();
  @Mixin private Load load = new Load();

  @Override
  public Integer call() throws IOException {
    Files.createDirectories(dir.toAbsolutePath().getParent());
    Path file = Files.createDirectory(dir).resolve("history.jsonl");
    System.out.println("Seed " + seed + ", history in " + file);
    Cluster cluster = Cluster.start(dir, layout, kinds);
    try (cluster;
        HistoryFile history = new HistoryFile(file)) {
      Injector injector = new Injector(cluster, seed, history);
      BackupDrill drill =
          new BackupDrill(cluster.gateways().getFirst(), cluster.backupUrl(), history);
      Runnable injection = () -> injector.inject(kinds, faults);
      Workload.run(
          cluster.gateways(),
          cluster.broker().address(),
          load,
          history,
          restore ? () -> drill.backUpDuring(injection) : injection);
      if (restore) {
        drill.readCopy(cluster.restore(), load);
      }
    }
    int status = VerifyCommand.report(HistoryFile.read(List.of(file)));
    if (status == 0) {
      cluster.deleteData();
    }
    return status;
  }
}

package io.tidemark.coordinator.backup;

import io.tidemark.coordinator.membership.NodeRegistry;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.Proposer;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.ClusterReport;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Lineage;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs the backups that the catalog names, for as long as this coordinator leads. */
public final class BackupSupervisor {
  private final BackupContext context;
  private final Loop loop;
  private SortedMap<String, BackupWriter> writers = new TreeMap<>();
  private long catalogVersion = -1;

  public BackupSupervisor(
      Platform platform,
      ClusterState state,
      WorkerHeartbeats workers,
      NodeRegistry nodes,
      Loop loop,
      Executor pool) {
    this.loop = loop;
    context = new BackupContext(platform, state, workers, nodes, pool);
  }

  /**
   * Does what is due. Only an epoch that is served may be restored, since others can hold half a
   * transaction.
   */
  public void step(CommittedEpoch served, Catalog catalog) {
    followCatalog();
    if (!writers.isEmpty() && served.epoch() > 0 && context.generationId() != Lineage.NO_ID) {
      writers.values().forEach(writer -> writer.step(served, catalog));
    }
  }

  /** Logs which backups have a manifest, so that no later leader takes an empty store for new. */
  public void logBeginnings(Proposer proposer) {
    for (BackupDefinition backup : proposer.history().newestCatalog().backups()) {
      BackupWriter writer = writers.get(backup.name());
      if (!backup.hasBegun()
          && writer != null
          && writer.backup().equals(backup)
          && writer.hasBegun()) {
        Catalog catalog = proposer.history().newestCatalog();
        proposer.define(
            catalog
                .rewritingBackups(each -> each.equals(backup) ? each.begun() : each)
                .next()
                .build());
      }
    }
  }

  public void accept(NodeId worker, ToCoordinator.BackedUp answer) {
    writers.values().forEach(writer -> writer.accept(worker, answer));
  }

  public List<ClusterReport.BackupReport> report() {
    followCatalog();
    return writers.values().stream().map(BackupWriter::report).toList();
  }

  /**
   * Asks the store why a backup may not start, as a transaction's catalog has it. One that is away
   * refuses nothing, since no manifest is written without the same check.
   */
  public CompletableFuture<Optional<String>> refusalOf(BackupDefinition backup, Catalog catalog) {
    return context
        .standingOf(backup, catalog)
        .thenApplyAsync(standing -> standing.flatMap(found -> context.refusal(backup, found)), loop)
        .thenApplyAsync(
            refusal -> {
              if (refusal.isEmpty()) {
                context.prefixOf(backup).requireFencing(context.platform().newRandom().nextLong());
              }
              return refusal;
            },
            context.pool())
        .exceptionally(thrown ->
            Optional.of(ObjectStoreFailure.of(thrown))
                .filter(failure -> !failure.isPassing())
                .map(ObjectStoreFailure::getMessage))
        .thenApply(reason -> reason.map((backup + " cannot run: ")::concat));
  }

  private void followCatalog() {
    Catalog catalog = context.state().history().newestCatalog();
    if (catalog.version() != catalogVersion) {
      catalogVersion = catalog.version();
      Map<String, BackupWriter> earlier = writers;
      writers = new TreeMap<>();
      for (BackupDefinition backup : catalog.backups()) {
        BackupWriter old = earlier.get(backup.name());
        writers.put(
            backup.name(),
            old != null && old.follows(backup) ? old : new BackupWriter(context, backup, old));
      }
      earlier.values().stream()
          .filter(old -> !writers.containsValue(old))
          .forEach(BackupWriter::close);
    }
  }
}

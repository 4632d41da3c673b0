package io.tidemark.coordinator.backup;

import io.tidemark.coordinator.membership.NodeRegistry;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.BackupDefinition;
import io.tidemark.plan.SecretOptions;
import io.tidemark.protocol.BackupManifest;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.runtime.Platform;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * What all parts of a leader's backups use. They belong to the coordinator's loop.
 *
 * @param pool runs the calls of object stores
 */
record BackupContext(
    Platform platform,
    ClusterState state,
    WorkerHeartbeats workers,
    NodeRegistry nodes,
    Executor pool) {
  long nanos() {
    return platform.clock().nanos();
  }

  BackupPrefix prefixOf(BackupDefinition backup) {
    return new BackupPrefix(platform.objectStore(backup.options()));
  }

  CompletableFuture<Optional<BackupPrefix.Tip>> tipOf(BackupDefinition backup) {
    return CompletableFuture.supplyAsync(
        () -> {
          SecretOptions.missingFrom(backup.options())
              .ifPresent(reason -> {
                throw new ObjectStoreFailure(reason, false);
              });
          return prefixOf(backup).tip();
        },
        pool);
  }

  boolean hasWritten(BackupManifest manifest) {
    return manifest.author().isOf(state.placement().lineage());
  }

  /** Says why a backup may not write the manifest after this one, unless it may. */
  Optional<String> refusal(BackupDefinition backup, BackupManifest newest) {
    if (hasWritten(newest)) {
      if (!newest.reach().leadsTo(state.placement(), state.history().latest().epoch())) {
        // They may be the only copy, so they are neither built on nor collected.
        return Optional.of(
            "%s holds commits that this cluster has lost; restore it to get them back, or create a backup with a new url"
                .formatted(backup.url()));
      }
      // The backup with the shorter keep would delete the other's points.
      return state.history().newestCatalog().backups().stream()
          .filter(other -> !other.name().equals(backup.name()))
          .filter(other -> mayBeAuthor(other, newest.author(), backup))
          .findFirst()
          .map(other -> "%s writes to %s already".formatted(other, backup.url()));
    }
    if (newest.standing().equals(backup.restoredFrom())) {
      return Optional.empty();
    }
    return Optional.of(
        "%s holds another cluster's backup%s; create a backup with a new url"
            .formatted(
                backup.url(),
                backup.restoredFrom() == null
                    ? ""
                    : ", which has gone on since this cluster was restored, or is not the one that it came from"));
  }

  /**
   * A manifest of release 0.4.0 has only an address, which may have changed since. So any backup
   * with that URL may have written it, unless the asking one exists and has that very address.
   */
  private boolean mayBeAuthor(
      BackupDefinition other, BackupManifest.Author author, BackupDefinition asking) {
    return other.mayHaveHad(author.address())
        && (author.backup() != null
            ? author.backup().equals(other.name())
            : !asking.address().equals(author.address())
                || state.history().newestCatalog().backup(asking.name()).isEmpty());
  }

  BackupManifest.Author author(BackupDefinition backup, int takeovers) {
    return new BackupManifest.Author(
        state.placement().generation(),
        generationId(),
        takeovers,
        backup.address(),
        backup.name(),
        state.placement().lineage().lastingId());
  }

  long generationId() {
    return state.placement().lineage().idOf(state.placement().generation());
  }
}

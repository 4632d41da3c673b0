package io.tidemark.coordinator.backup;

import io.tidemark.coordinator.membership.NodeRegistry;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.SecretOptions;
import io.tidemark.protocol.BackupManifest;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.runtime.Platform;
import java.util.List;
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

  /**
   * Where a backup's prefix stands.
   *
   * @param rivals the cluster's other backups that may lead to it too
   */
  record Standing(BackupPrefix.Tip tip, List<BackupDefinition> rivals) {}

  /** Asks the store of one of a catalog's backups, which comes to nothing if it has no manifest. */
  CompletableFuture<Optional<Standing>> standingOf(BackupDefinition backup, Catalog catalog) {
    return CompletableFuture.supplyAsync(
        () -> {
          SecretOptions.missingFrom(backup.options())
              .ifPresent(reason -> {
                throw new ObjectStoreFailure(reason, false);
              });
          return prefixOf(backup)
              .tip()
              .map(tip ->
                  new Standing(
                      tip,
                      catalog.backups().stream()
                          .filter(other -> !other.name().equals(backup.name()))
                          .filter(other -> mayBeAuthor(other, tip.manifest()))
                          .toList()));
        },
        pool);
  }

  /**
   * A manifest of release 0.4.0 has only an address, which may have changed since. So any backup
   * with that URL may have written it, unless its own server does not have it.
   */
  private boolean mayBeAuthor(BackupDefinition backup, BackupManifest manifest) {
    BackupManifest.Author author = manifest.author();
    if (!backup.mayHaveHad(author.address())) {
      return false;
    } else if (author.backup() != null) {
      return author.backup().equals(backup.name());
    }
    try {
      return SecretOptions.missingFrom(backup.options()).isPresent()
          || prefixOf(backup).manifest(manifest.number()).author().equals(author);
    } catch (ObjectStoreFailure e) {
      return !e.isLoss();
    }
  }

  boolean hasWritten(BackupManifest manifest) {
    return manifest.author().isOf(state.placement().lineage());
  }

  /** Says why a backup may not write the manifest after the newest, unless it may. */
  Optional<String> refusal(BackupDefinition backup, Standing standing) {
    BackupManifest newest = standing.tip.manifest();
    if (hasWritten(newest)) {
      if (!newest.reach().leadsTo(state.placement(), state.history().latest().epoch())) {
        // They may be the only copy, so they are neither built on nor collected.
        return Optional.of(
            "%s holds commits that this cluster has lost; restore it to get them back, or create a backup with a new url"
                .formatted(backup.url()));
      }
      // The backup with the shorter keep would delete the other's points.
      return standing.rivals.stream()
          .filter(_ -> !hasKeptAddress(backup, newest.author()))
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

  /** Returns whether a backup exists already, at the very address that release 0.4.0 has noted. */
  private boolean hasKeptAddress(BackupDefinition backup, BackupManifest.Author author) {
    return author.backup() == null
        && backup.address().equals(author.address())
        && state.history().newestCatalog().backup(backup.name()).isPresent();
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

package io.tidemark.server.cli;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.server.CommandFailure;
import io.tidemark.server.backup.BackupFolder;
import io.tidemark.server.backup.ContinuousRestoreSource;
import io.tidemark.server.backup.ManualRestoreSource;
import io.tidemark.server.backup.PausedRestoreSource;
import io.tidemark.server.backup.RestoreSource;
import io.tidemark.server.objects.ObjectStores;
import io.tidemark.storage.StorageFailure;
import io.tidemark.types.SqlException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that start a new cluster from a backup. */
final class RestoreOptions {
  @Option(
      names = "--restore",
      paramLabel = "URL|DIR",
      description =
          "Starts a new cluster from a continuous backup's URL, or from the folder of the command backup. Give it at each node's first start only.")
  @Nullable String from;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description =
          "With --restore URL: takes the last epoch up to this time, such as 2027-01-04T22:00:00Z. Default: the newest.")
  @Nullable Instant at;

  @Option(
      names = "--paused",
      description =
          "With --restore: stays at the backup's moment, with all sources paused. Default: they read on.")
  boolean paused;

  /** Fills data folders from a backup. */
  interface Loading {
    void from(RestoreSource source) throws IOException, InterruptedException;
  }

  boolean areGiven() {
    if (at != null && (from == null || !from.contains("://"))) {
      throw new CommandFailure("--at needs --restore with the URL of a continuous backup");
    }
    if (paused && from == null) {
      throw new CommandFailure("--paused needs --restore");
    }
    return from != null;
  }

  void run(Loading loading) throws IOException, InterruptedException {
    try (RestoreSource source = open(requireNonNull(from))) {
      System.out.printf(
          "Restoring epoch %d, committed at %s%n",
          source.origin().epoch().epoch(), Instant.ofEpochMilli(source.timeMillis()));
      System.out.println(
          paused
              ? "Its sources are paused; ALTER SOURCE ... RESUME lets one go on"
              : "Its sources read on from there; to stay at that moment, restore with --paused");
      loading.from(paused ? new PausedRestoreSource(source) : source);
    } catch (ObjectStoreFailure | StorageFailure | IllegalStateException e) {
      throw new CommandFailure("cannot restore from %s: %s".formatted(from, e.getMessage()));
    }
  }

  @Override
  public String toString() {
    return from + (at == null ? "" : " --at " + at) + (paused ? " --paused" : "");
  }

  private RestoreSource open(String place) {
    if (!place.contains("://")) {
      return new ManualRestoreSource(new BackupFolder(Path.of(place)));
    }
    Map<String, String> options = ObjectStores.optionsFor(place, System.getenv());
    try {
      BackupDefinition.of("", options).check();
    } catch (SqlException e) {
      throw new CommandFailure(
          e.getMessage()
              + ". A restore from S3 reads AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT_URL.");
    }
    return new ContinuousRestoreSource(
        ObjectStores.of(options),
        options,
        at == null ? Long.MAX_VALUE : at.toEpochMilli(),
        Thread::startVirtualThread);
  }

  /** Reads ISO 8601, also with the space that SQL puts before the time of day. */
  static final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        return OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant();
      } catch (DateTimeParseException _) {
        throw new TypeConversionException(
            "'" + text + "' is not a time with its zone, such as 2027-01-04T22:00:00Z");
      }
    }
  }
}

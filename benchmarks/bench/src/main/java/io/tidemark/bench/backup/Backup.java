package io.tidemark.bench.backup;

import io.tidemark.bench.load.Folders;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.watch.Poller;
import io.tidemark.bench.watch.Usage;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.testkit.S3Server;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The store of a continuous backup, and a watch on its age and size. */
public final class Backup implements AutoCloseable {
  public static final String PAUSE = "ALTER BACKUP offsite PAUSE";

  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** Where a backup goes. */
  public enum Store {
    FOLDER,
    S3
  }

  private final Path dir;
  private final @Nullable S3Server server;
  private final Histogram ageMillis = new Histogram(3);
  private long mostBytes;
  private @Nullable Poller watcher;

  public Backup(Store store, Path parent) throws IOException, InterruptedException {
    dir = Folders.create(parent, "backup-");
    server = store == Store.S3 ? new S3Server(dir) : null;
  }

  /** Its short {@code keep} bounds the store, and has old objects collected under the load. */
  public String definition() {
    return "CREATE BACKUP offsite WITH (url = '%s', keep = '20 seconds'%s)"
        .formatted(
            url(), server == null ? "" : ", " + S3Server.options("127.0.0.1:" + server.port()));
  }

  public String url() {
    return server == null ? "file://" + dir : "s3://" + S3Server.BUCKET + "/marrowgate";
  }

  /** Returns the variables that a restore needs. */
  public Map<String, String> environment() {
    return server == null ? Map.of() : server.environment();
  }

  public void watch(List<Gateway> gateways) {
    watcher = new Poller(gateways, PERIOD, PATIENCE, this::look);
  }

  /** Ends the watch, and says what it saw. */
  public String endWatch() {
    if (watcher != null) {
      watcher.close();
    }
    return String.format(
        Locale.ROOT,
        "to %s, %.1f GiB at most; its age in %d looks: p50 %.1f  p99 %.1f  max %.1f s",
        server == null ? "a folder" : "S3",
        (double) mostBytes / (1 << 30),
        ageMillis.getTotalCount(),
        ageMillis.getValueAtPercentile(50) / 1e3,
        ageMillis.getValueAtPercentile(99) / 1e3,
        ageMillis.getMaxValue() / 1e3);
  }

  @Override
  public void close() {
    if (server != null) {
      server.close();
    }
    Folders.delete(dir, _ -> true);
  }

  private void look(Connection connection) throws SQLException {
    mostBytes = Math.max(mostBytes, Usage.of(List.of(), List.of(dir)).diskBytes());
    String seconds =
        Scripts.value(
            connection,
            "SELECT extract(epoch FROM age) FROM tidemark.backups WHERE age IS NOT NULL");
    if (!seconds.isEmpty()) {
      ageMillis.recordValue(Math.max(0, Math.round(1000 * Double.parseDouble(seconds))));
    }
  }
}

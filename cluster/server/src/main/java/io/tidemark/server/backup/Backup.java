package io.tidemark.server.backup;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.query.BackupPages;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.server.CommandFailure;
import java.io.IOException;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one pinned epoch through a gateway, as an administrator's SQL, and writes it to a folder.
 */
public final class Backup {
  private static final Logger LOG = LoggerFactory.getLogger(Backup.class);
  private static final int RELEASE_SECONDS = 3;
  private static final int CONNECTIONS = 4;
  private static final Set<String> RETRYABLE = Set.of("53000", "57P03");
  private static final int PAGES_PER_RENEWAL = 500;
  private static final int ATTEMPTS = 120;
  private static final Duration PAUSE = Duration.ofMillis(500);

  /** The second call has it wait for large writes, and not for views that are behind. */
  private static final String PIN = "SELECT pin_epoch(), backup_origin()";

  private final DataSource gateway;
  private final BackupFolder folder;
  private final long id = new SecureRandom().nextLong();
  private final AtomicInteger nextShard = new AtomicInteger();
  private final AtomicLong pages = new AtomicLong();

  public Backup(DataSource gateway, BackupFolder folder) {
    this.gateway = gateway;
    this.folder = folder;
  }

  /** Backs up an epoch that is pinned already, or else the newest, and returns its number. */
  public long run(OptionalLong pinned) throws IOException, SQLException, InterruptedException {
    try (Connection control = gateway.getConnection()) {
      folder.create();
      if (pinned.isPresent()) {
        readAt(control, pinned.getAsLong());
      }
      long epoch = value(control, Long.class, PIN);
      try {
        copy(control, epoch);
      } finally {
        release(control, epoch);
      }
      return epoch;
    }
  }

  private void copy(Connection control, long epoch)
      throws IOException, SQLException, InterruptedException {
    readAt(control, epoch);
    RestorePoint origin =
        Codec.decode(value(control, byte[].class, "SELECT backup_origin()"), RestorePoint.class);
    Callable<Integer> copier = () -> copyShards(epoch, origin.shards());
    try (ExecutorService threads = Executors.newFixedThreadPool(CONNECTIONS)) {
      for (Future<Integer> copied : threads.invokeAll(Collections.nCopies(CONNECTIONS, copier))) {
        copied.get();
      }
    } catch (ExecutionException e) {
      throw new CommandFailure("the backup is incomplete: " + e.getCause());
    }
    folder.writeManifest(new BackupFolder.Manifest(id, origin));
  }

  private int copyShards(long epoch, int shards) throws IOException, SQLException {
    try (Connection connection = gateway.getConnection()) {
      readAt(connection, epoch);
      for (int shard = nextShard.getAndIncrement();
          shard < shards;
          shard = nextShard.getAndIncrement()) {
        copyShard(connection, epoch, shard);
      }
      return shards;
    } finally {
      // After a failure, the other threads need not go on.
      nextShard.set(shards);
    }
  }

  private void copyShard(Connection connection, long epoch, int shard)
      throws IOException, SQLException {
    folder.<SQLException>writeShard(
        id,
        shard,
        sink -> {
          for (byte[] position = new byte[0]; position != null; ) {
            byte[] page =
                value(connection, byte[].class, "SELECT backup_page(?, ?)", shard, position);
            sink.add(page);
            position = BackupPages.next(page);
            if (pages.getAndIncrement() % PAGES_PER_RENEWAL == 0) {
              // A pin lasts ten minutes from its last taking.
              value(connection, Long.class, PIN);
              release(connection, epoch);
            }
          }
        });
  }

  /** A release waits for a commit, which a backup does not need. A pin that is left lapses. */
  private static void release(Connection connection, long epoch) {
    try (var statement = connection.createStatement()) {
      statement.setQueryTimeout(RELEASE_SECONDS);
      statement.execute("SELECT release_epoch(" + epoch + ")");
    } catch (SQLException e) {
      LOG.warn("Epoch {} may stay pinned for ten more minutes: {}", epoch, e.getMessage());
    }
  }

  private static void readAt(Connection connection, long epoch) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.execute("SET read_epoch = " + epoch);
    }
  }

  private static <T> T value(Connection connection, Class<T> type, String sql, Object... parameters)
      throws SQLException {
    for (int attempt = 1; ; attempt++) {
      try (PreparedStatement statement = connection.prepareStatement(sql)) {
        for (int i = 0; i < parameters.length; i++) {
          statement.setObject(i + 1, parameters[i]);
        }
        ResultSet row = statement.executeQuery();
        row.next();
        return type.cast(row.getObject(1));
      } catch (SQLException e) {
        if (attempt == ATTEMPTS || !RETRYABLE.contains(String.valueOf(e.getSQLState()))) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(PAUSE);
      }
    }
  }
}

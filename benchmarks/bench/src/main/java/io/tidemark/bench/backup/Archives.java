package io.tidemark.bench.backup;

import io.tidemark.bench.load.Folders;
import io.tidemark.bench.load.Scripts;
import io.tidemark.testkit.S3Server;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ReplicaInfo;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The store of the sources' archives. */
public final class Archives implements AutoCloseable {
  private final Path dir;
  private final @Nullable S3Server server;

  public Archives(Backup.Store store, Path parent) throws IOException, InterruptedException {
    dir = Folders.create(parent, "archive-");
    server = store == Backup.Store.S3 ? new S3Server(dir) : null;
  }

  /** Returns the statement that gives a source its archive. */
  public String begin(String source) {
    return "ALTER SOURCE %s SET (archive = '%s/%s'%s)"
        .formatted(
            source,
            server == null ? "file://" + dir : "s3://" + S3Server.BUCKET,
            source,
            server == null
                ? ""
                : ", "
                    + S3Server.options("127.0.0.1:" + server.port())
                        .replaceAll("\\w+ = ", "archive_$0"));
  }

  /** Says how the archives stand, and what an event takes there and in Kafka. */
  public static String describe(Connection connection, String brokers) throws SQLException {
    String states =
        Scripts.value(
            connection,
            "SELECT string_agg(DISTINCT state, ' and ') || ', ' || max(age) || ' behind' FROM tidemark.archives");
    double bytes =
        Double.parseDouble(Scripts.value(connection, "SELECT sum(bytes) FROM tidemark.archives"));
    double events =
        Double.parseDouble(
            Scripts.value(
                connection,
                "SELECT sum(next_offset - first_offset) FROM tidemark.archive_offsets"));
    return String.format(
        Locale.ROOT,
        "Archives: %s; %,.0f events of %.1f bytes, against %.1f in Kafka",
        states,
        events,
        bytes / events,
        bytesPerEventIn(brokers));
  }

  private static double bytesPerEventIn(String brokers) {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers))) {
      Map<TopicPartition, ReplicaInfo> logs = new HashMap<>();
      admin
          .describeLogDirs(admin.describeCluster().nodes().get().stream().map(Node::id).toList())
          .allDescriptions()
          .get()
          .values()
          .forEach(
              folders -> folders.values().forEach(folder -> logs.putAll(folder.replicaInfos())));
      long events =
          total(admin, logs.keySet(), OffsetSpec.latest())
              - total(admin, logs.keySet(), OffsetSpec.earliest());
      return (double) logs.values().stream().mapToLong(ReplicaInfo::size).sum() / events;
    } catch (InterruptedException | ExecutionException e) {
      throw new IllegalStateException("cannot ask Kafka for its size", e);
    }
  }

  private static long total(Admin admin, Set<TopicPartition> partitions, OffsetSpec which)
      throws InterruptedException, ExecutionException {
    return admin
        .listOffsets(partitions.stream().collect(Collectors.toMap(each -> each, _ -> which)))
        .all()
        .get()
        .values()
        .stream()
        .mapToLong(ListOffsetsResult.ListOffsetsResultInfo::offset)
        .sum();
  }

  @Override
  public void close() {
    if (server != null) {
      server.close();
    }
    Folders.delete(dir, _ -> true);
  }
}

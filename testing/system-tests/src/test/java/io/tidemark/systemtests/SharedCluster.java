package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Gives a class's parameters of type {@link LocalCluster} an empty cluster of three nodes. Such
 * classes use one in turn, since starting it and compiling its code cost more than most of them do.
 * They may create relations, and must leave its nodes and all else as they are.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Tag("shared-cluster")
@ExtendWith(SharedCluster.Extension.class)
public @interface SharedCluster {
  /** Keeps the cluster until the JVM's last test has ended. */
  final class Extension implements ParameterResolver, AfterAllCallback {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == LocalCluster.class;
    }

    @Override
    public LocalCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
      Running running = store(context).get(Running.class, Running.class);
      if (running == null) {
        running = Running.start();
        store(context).put(Running.class, running);
      }
      return running.cluster();
    }

    /** A class that has harmed the cluster fails, and the next one gets a new cluster. */
    @Override
    public void afterAll(ExtensionContext context) throws Exception {
      Running running = store(context).remove(Running.class, Running.class);
      if (running != null) {
        try {
          running.empty();
        } catch (SQLException | AssertionError e) {
          running.close();
          throw e;
        }
        store(context).put(Running.class, running);
      }
    }

    private static ExtensionContext.Store store(ExtensionContext context) {
      return context.getRoot().getStore(Namespace.GLOBAL);
    }

    private record Running(Path dir, LocalCluster cluster, List<String> contentsWhenNew)
        implements AutoCloseable {
      private static final String CONTENTS =
          """
          SELECT relname::text FROM pg_class UNION ALL SELECT proname::text FROM pg_proc
          UNION ALL SELECT name FROM tidemark.users UNION ALL SELECT name FROM tidemark.nodes
          """;

      static Running start() {
        try {
          Path dir = Files.createTempDirectory("tidemark-shared-");
          LocalCluster cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL);
          try (Connection sql = cluster.connect(0)) {
            return new Running(dir, cluster, Rows.of(sql, CONTENTS));
          }
        } catch (IOException | SQLException e) {
          throw new IllegalStateException("cannot start the shared cluster", e);
        }
      }

      void empty() throws SQLException {
        assertThat(cluster.deaths()).as("the shared cluster's dead nodes").isEmpty();
        String drops =
            """
            SELECT 'DROP ' || CASE relkind WHEN 'r' THEN 'TABLE' WHEN 'f' THEN 'SOURCE' WHEN 'v' THEN 'VIEW'
              ELSE 'MATERIALIZED VIEW' END || ' IF EXISTS ' || quote_ident(relname) || ' CASCADE'
            FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
            WHERE nspname = 'public' AND relkind <> 'i'
            """;
        try (Connection sql = cluster.connect(0);
            Statement statement = sql.createStatement()) {
          for (String drop : Rows.of(sql, drops)) {
            statement.execute(drop);
          }
          assertThat(Rows.of(sql, CONTENTS))
              .as("what is left in the shared cluster")
              .containsExactlyElementsOf(contentsWhenNew);
        }
      }

      @Override
      public void close() throws IOException {
        cluster.close();
        try (Stream<Path> files = Files.walk(dir)) {
          for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
            Files.delete(file);
          }
        }
      }
    }
  }
}

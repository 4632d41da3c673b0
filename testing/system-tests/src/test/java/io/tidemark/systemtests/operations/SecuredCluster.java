package io.tidemark.systemtests.operations;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;

/** Three nodes with new credentials. */
record SecuredCluster(LocalCluster nodes, Path keys, String password) implements AutoCloseable {
  static SecuredCluster start(Path dir) {
    Path keys = dir.resolve("keys");
    String password = createCredentials(keys);
    Map<String, String> environment =
        Map.of("TIDEMARK_CREDENTIALS", keys.toString(), "PGPASSWORD", password);
    return new SecuredCluster(
        LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL, environment),
        keys,
        password);
  }

  static String createCredentials(Path folder) {
    return Commands.run(Commands.tidemark("credentials", "--dir=" + folder))
        .checkedOutput()
        .strip();
  }

  Path certificate() {
    return keys.resolve("server.crt");
  }

  Connection connect(int node, String user, String secret) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/tidemark?sslmode=verify-full&sslrootcert=%s"
            .formatted(nodes.sqlPort(node), certificate()),
        user,
        secret);
  }

  @Override
  public void close() {
    nodes.close();
  }
}

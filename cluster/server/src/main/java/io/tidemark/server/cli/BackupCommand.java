package io.tidemark.server.cli;

import io.tidemark.server.CommandFailure;
import io.tidemark.server.backup.Backup;
import io.tidemark.server.backup.BackupFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Copies one epoch of a running cluster into a folder. */
@Command(name = "backup", description = "Copies one epoch of a running cluster into a folder.")
@SuppressWarnings("NullAway.Init") // picocli fills in the options.
final class BackupCommand implements Callable<Integer> {
  @Mixin GatewayOptions gateway = new GatewayOptions();

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "A new folder on this machine.")
  Path dir;

  @Option(names = "--epoch", paramLabel = "N", description = "A pinned epoch. Default: the newest.")
  @Nullable Long epoch;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try {
      long copied =
          new Backup(gateway.dataSource(), new BackupFolder(dir))
              .run(epoch == null ? OptionalLong.empty() : OptionalLong.of(epoch));
      System.out.printf("Backed up epoch %d to %s%n", copied, dir);
      return 0;
    } catch (SQLException e) {
      throw new CommandFailure("cannot back up: " + e.getMessage());
    }
  }
}

package io.tidemark.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.server.PowerCutFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a power cut, a backup that was reported as done, or that looks complete, is whole. */
class BackupFolderTest {
  private static final String MANIFEST = "backups/monday/manifest.gz";
  private static final String[] SHARDS = {
    "backups/monday/shard-00000.gz", "backups/monday/shard-00001.gz"
  };

  private PowerCutFiles files;

  @BeforeEach
  void backUp(@TempDir Path dir) throws IOException {
    files = new PowerCutFiles(dir);
    BackupFolder folder = new BackupFolder(files.path("backups/monday"));
    folder.create();
    for (int shard = 0; shard < SHARDS.length; shard++) {
      folder.<RuntimeException>writeShard(7, shard, sink -> sink.add(new byte[] {1}));
    }
    folder.writeManifest(
        new BackupFolder.Manifest(
            7, new RestorePoint(SHARDS.length, CommittedEpoch.ORIGIN, Catalog.EMPTY)));
  }

  @Test
  void theManifestGetsItsNameOnlyOnceAllShardsAreSafe() {
    assertThat(files.safeBeforeNaming(MANIFEST)).contains(SHARDS);
  }

  @Test
  void aFinishedBackupIsSafeWithTheFoldersMadeForIt() throws IOException {
    assertThat(files.safe()).contains(MANIFEST).contains(SHARDS);
  }
}

package io.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.runtime.system.SystemDisk;
import io.tidemark.server.credentials.Credentials;
import io.tidemark.server.local.ClusterDescription;
import io.tidemark.server.local.ClusterFolder;
import io.tidemark.server.local.ClusterLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a command has set up outside the store outlasts a power cut right after it. */
class PowerCutTest {
  private PowerCutFiles files;

  @BeforeEach
  void watch(@TempDir Path dir) {
    files = new PowerCutFiles(dir);
  }

  @Test
  void aDataFolderThatAnotherProcessMadeIsKept() throws IOException {
    Path data = Files.createDirectory(files.path("data"));
    assertThat(files.atRisk()).containsExactly("data");

    new SystemDisk(data).replace("log", new byte[] {1});

    assertThat(files.safe()).containsExactly("data", "data/log");
  }

  @Test
  void aClustersDescriptionIsKeptAndSoIsEachChange() throws IOException {
    ClusterFolder folder = new ClusterFolder(files.path("new/cluster"));
    folder.lock().close();
    ClusterDescription cluster =
        ClusterDescription.of(
            "id", 3, 5440, 1 << 30, 16, null, ClusterLayout.onThisMachine(3, 5440));

    for (ClusterDescription version : List.of(cluster, cluster.withNodes(4))) {
      folder.describe(version);
      assertThat(files.safe()).contains("new/cluster/cluster.json");
    }
  }

  @Test
  void credentialsAreKeptOnceThePasswordIsShown() throws Exception {
    var _ = new Credentials(files.path("new/keys")).create(List.of("localhost"));

    assertThat(files.atRisk()).isEmpty();
    assertThat(files.safe()).contains("new/keys/tidemark.scram");
  }
}

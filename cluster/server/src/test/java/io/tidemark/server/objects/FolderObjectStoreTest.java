package io.tidemark.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStoreFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderObjectStoreTest {
  @TempDir Path mount;

  @Test
  void aFileIsGoneOnlyIfItsFolderIsThere() throws IOException {
    Path root = mount.resolve("shop");
    ObjectStore store = new FolderObjectStore(root);
    assertThat(failureOf(store).isVacant()).isTrue();
    Files.createDirectory(root);
    assertThat(failureOf(store).isVacant()).isTrue();
    assertThat(failureOf(store).isLoss()).isFalse();

    assertThat(store.create("f/b", new byte[1])).isTrue();
    assertThat(failureOf(store).isGone()).isTrue();
  }

  @Test
  void draftsAreAbandonedByTheFoldersTimeAndNotByThisNodes() throws IOException {
    Path folder = Files.createDirectory(mount.resolve("f"));
    Instant then = Instant.parse("2020-01-01T00:00:00Z");
    Path draft = Files.createFile(folder.resolve("a.tidemark-draft"));
    Files.setLastModifiedTime(draft, FileTime.from(then));
    Files.setLastModifiedTime(folder, FileTime.from(then));
    ObjectStore store = new FolderObjectStore(mount);
    assertThat(store.list("f", "", 9)).isEmpty();
    assertThat(draft).exists();

    Files.setLastModifiedTime(folder, FileTime.from(then.plus(Duration.ofHours(2))));
    assertThat(store.list("f", "", 9)).isEmpty();
    assertThat(draft).doesNotExist();
  }

  private static ObjectStoreFailure failureOf(ObjectStore store) {
    return catchThrowableOfType(ObjectStoreFailure.class, () -> store.read("f/a"));
  }
}

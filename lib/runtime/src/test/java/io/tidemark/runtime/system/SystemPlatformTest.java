package io.tidemark.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.runtime.Disk;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.net.Creation;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SystemPlatformTest {
  @TempDir Path folder;

  private final CompletableFuture<Throwable> halted = new CompletableFuture<>();

  @Test
  void theHeadroomHoldsWhatAllFoldersClaim() {
    try (SystemPlatform platform = open("ann", "blue")) {
      platform.keepDiskReserve(1 << 20);
      platform.disk().folder("shards").claimHeadroom(3 << 20);
      platform.disk().folder("serving").claimHeadroom(1 << 20);
      assertThat(folder.resolve("headroom")).hasSize(4 << 20);

      platform.disk().folder("shards").claimHeadroom(0);
      assertThat(folder.resolve("headroom")).hasSize(1 << 20);
    }
  }

  @Test
  void aFolderServesOneNodeAtATime() {
    try (var _ = open("ann", "blue")) {
      assertThatThrownBy(() -> open("ann", "blue")).hasMessageContaining("is in use");
    }
    open("ann", "blue").close();
  }

  @Test
  void onlyItsOwnerMayReadANodesData() throws IOException {
    try (var platform = open("ann", "blue")) {
      platform.disk().folder("secrets").replace("log", new byte[1]);
    }
    assertThat(Files.getPosixFilePermissions(folder.resolve("secrets")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void aFolderThatOthersMayEnterShowsThemNothing() throws IOException {
    Path old = Files.writeString(folder.resolve("origin"), "password");
    Files.setPosixFilePermissions(old, PosixFilePermissions.fromString("rw-r--r--"));

    try (var platform = open("ann", "blue")) {
      platform.disk().replace("new", new byte[1]);
    }

    for (String name : new SystemDisk(folder).list()) {
      assertThat(Files.getPosixFilePermissions(folder.resolve(name)))
          .as(name)
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void refusesTheFolderOfAnotherNodeClusterOrFormat() throws IOException {
    open("ann", "blue").close();

    assertThatThrownBy(() -> open("bob", "blue"))
        .hasMessageEndingWith(
            "belongs to node ann of cluster blue, not to node bob of cluster blue");
    assertThatThrownBy(() -> open("ann", "red"))
        .hasMessageEndingWith("not to node ann of cluster red");
    Files.write(
        folder.resolve("identity"), new Identity(99, "blue", "ann", Creation.UNKNOWN).toFile());
    assertThatThrownBy(() -> open("ann", "blue")).hasMessageContaining("has format 99");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aFolderKeepsItsEarlierFormatUntilItsStateHasOpened(int format) throws IOException {
    Path file = folder.resolve("identity");
    byte[] earlier = new Identity(format, "blue", "ann", Creation.UNRECORDED).toFile();
    Files.write(file, earlier);

    try (var platform = open("ann", "blue")) {
      assertThat(file).hasBinaryContent(earlier);
      platform.stateOpened();
    }

    assertThat(Identity.parse(Files.readAllBytes(file)))
        .contains(new Identity(Identity.FORMAT, "blue", "ann", Creation.UNRECORDED));
  }

  @Test
  void anIdentitySurvivesDamageToAnyByte() {
    var identity = new Identity(2, "blue", "ann", Creation.restoredFrom(7));
    for (int position = 0; position < identity.toFile().length; position++) {
      byte[] file = identity.toFile();
      file[position] ^= 1;
      assertThat(Identity.parse(file)).contains(identity);
    }
  }

  @Test
  void aLoopRunsTasksInOrderAndTimersByTheirDelay() {
    try (var platform = open("ann", "blue")) {
      Loop loop = platform.newLoop("test");
      List<String> order = new ArrayList<>();
      var done = new CompletableFuture<List<String>>();

      loop.execute(() -> {
        loop.schedule(Duration.ofDays(1), () -> order.add("never"));
        loop.schedule(Duration.ofMillis(5), () -> done.complete(order));
        loop.execute(() -> order.add("first"));
        loop.execute(() -> order.add("second"));
      });

      assertThat(done.join()).containsExactly("first", "second");
    }
  }

  @Test
  void aTaskThatThrowsHaltsTheNode() {
    try (var platform = open("ann", "blue")) {
      platform
          .newLoop("test")
          .execute(() -> {
            throw new InvariantViolation("broken");
          });

      assertThat(halted.join()).hasMessage("broken");
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void bulkLoopsYieldToOthers() {
    try (var platform = open("ann", "blue")) {
      assertThat(niceness(platform.newBulkLoop("bulk")))
          .isGreaterThan(niceness(platform.newLoop("control")));
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aLoopsPriorityDoesNotDependOnWhoGivesItItsFirstTask() {
    try (var platform = open("ann", "blue")) {
      Loop control = platform.newLoop("control");
      Loop bulk = platform.newBulkLoop("bulk");

      CompletableFuture.runAsync(
              () -> List.of(control, bulk).forEach(loop -> loop.execute(() -> {})),
              platform.newLaneLoop("lane"))
          .join();

      assertThat(niceness(control)).isEqualTo(niceness(platform.newLoop("other")));
      assertThat(niceness(bulk)).isEqualTo(niceness(platform.newBulkLoop("other")));
    }
  }

  @Test
  void filesKeepTheirBytesThroughRenamesAndDeletes() {
    Disk disk = new SystemDisk(folder).folder("inner");
    byte[] bytes = new byte[3_000_000];
    new Random(1).nextBytes(bytes);
    disk.replace("a", bytes);

    try (Disk.File file = disk.open("a")) {
      file.truncate(10);
      file.append(ByteBuffer.wrap(bytes, 10, bytes.length - 10));
      disk.create("a").close();
      disk.rename("a", "b");
      ByteBuffer read = ByteBuffer.allocate(bytes.length);
      file.read(0, read);

      assertThat(Arrays.equals(read.array(), bytes)).isTrue();
      assertThat(disk.list()).containsExactly("b");
      assertThatThrownBy(() -> file.read(1, read.clear())).isInstanceOf(UncheckedIOException.class);
    }
  }

  private SystemPlatform open(String node, String clusterId) {
    return new SystemPlatform(
        new SystemPlatform.Settings(
            new NodeId(node), clusterId, "127.0.0.1:0", "127.0.0.1:0", folder),
        halted::complete);
  }

  private static int niceness(Loop loop) {
    Path stat = Path.of("/proc/thread-self/stat");
    String line =
        CompletableFuture.supplyAsync(
                () -> Io.get("read", stat, () -> Files.readString(stat)), loop)
            .join();
    return Integer.parseInt(line.split(" ", -1)[18]);
  }
}

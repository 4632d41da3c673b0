package io.tidemark.fakes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
  private final SimulatedDisk disk = new SimulatedDisk(1);

  @Test
  void aPowerCutKeepsSyncedBytesAndMayLoseOrTearTheRest() {
    Set<String> outcomes =
        outcomes(lossy -> {
          lossy.root().replace("f", bytes("ab"));
          lossy.root().open("f").append(ByteBuffer.wrap(bytes("cd")));
        });

    assertThat(outcomes).containsExactlyInAnyOrder("ab", "abc", "abcd", "ab\0d", "abc\0", "ab\0\0");
  }

  @Test
  void aPowerCutMayUndoAnUnsyncedDeleteOrTruncation() {
    Set<String> outcomes =
        outcomes(lossy -> {
          lossy.root().replace("f", bytes("ab"));
          lossy.root().open("f").truncate(1);
          lossy.root().delete("f");
        });

    assertThat(outcomes).containsExactlyInAnyOrder("missing", "a", "ab");
  }

  @Test
  void aPowerCutAtAnyStepOfAReplacementLeavesTheOldFileOrTheNew() {
    var step = new AtomicInteger();
    Set<String> outcomes =
        outcomes(lossy -> {
          lossy.root().replace("f", bytes("old"));
          lossy.losePowerAtChange(1 + step.getAndIncrement() % 5);
          assertThatThrownBy(() -> lossy.root().replace("f", bytes("new")))
              .isInstanceOf(UncheckedIOException.class);
        });

    assertThat(outcomes).containsExactlyInAnyOrder("old", "new");
  }

  @Test
  void aLaterSyncDoesNotSaveWhatAFailedOneLost() {
    disk.root().replace("f", bytes("a"));
    Disk.File file = disk.root().open("f");
    file.append(ByteBuffer.wrap(bytes("b")));
    disk.failSyncs(true);
    assertThatThrownBy(file::sync).hasMessageContaining("Input/output error");
    disk.failSyncs(false);
    file.sync();

    disk.losePower();

    assertThat(disk.root().readAll("f")).containsExactly('a', 0);
  }

  @Test
  void aFullDiskTakesWhatFits() {
    disk.setCapacity(2);

    assertThatThrownBy(() -> disk.root().create("f").append(ByteBuffer.wrap(bytes("abc"))))
        .hasMessageContaining("No space left");
    assertThat(disk.root().readAll("f")).isEqualTo(bytes("ab"));
  }

  @Test
  void anOldCopyComesBackAfterDamageAndAWipe() {
    disk.root().folder("inner").replace("f", bytes("a"));
    SimulatedDisk.Image old = disk.copy();
    assertThat(disk.flipRandomByte(_ -> true)).contains("inner/f");
    assertThat(disk.root().folder("inner").readAll("f")).isNotEqualTo(bytes("a"));
    disk.wipe();
    assertThat(disk.paths()).isEmpty();

    disk.restore(old);

    assertThat(disk.root().folder("inner").readAll("f")).isEqualTo(bytes("a"));
  }

  /** Returns all that the file "f" may hold after the story and a power cut. */
  private static Set<String> outcomes(Consumer<SimulatedDisk> story) {
    Set<String> outcomes = new HashSet<>();
    for (int seed = 0; seed < 200; seed++) {
      var lossy = new SimulatedDisk(seed);
      story.accept(lossy);
      lossy.losePower();
      outcomes.add(
          lossy.paths().contains("f") ? new String(lossy.root().readAll("f"), UTF_8) : "missing");
    }
    return outcomes;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}

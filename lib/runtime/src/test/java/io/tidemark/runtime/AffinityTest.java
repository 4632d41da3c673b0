package io.tidemark.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.runtime.system.ThreadLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AffinityTest {
  private static final Path STATUS = Path.of("/proc/thread-self/status");

  @Test
  void partsDoNotOverlapAndNoneIsASingleCpu() {
    List<Integer> cpus = List.of(0, 1, 2, 3, 8, 9, 10, 11);
    assertThat(IntStream.range(0, 3).mapToObj(i -> Affinity.part(cpus, i, 3)))
        .containsExactly(List.of(0, 1), List.of(2, 3, 8), List.of(9, 10, 11));
    assertThat(Affinity.part(cpus, 0, 5)).isEmpty();
  }

  @Test
  void aLoopThatAConfinedThreadStartsMayRunAnywhere() throws IOException {
    assumeTrue(Files.exists(STATUS));
    int cpu = Cpus.allowed().getFirst();
    try (ThreadLoop confined = new ThreadLoop("confined", _ -> {});
        ThreadLoop late = new ThreadLoop("late", _ -> {})) {
      confined.execute(() -> Affinity.confineTo(List.of(cpu)));
      CompletableFuture<String> own = CompletableFuture.supplyAsync(AffinityTest::cpus, confined);
      assertThat(own.join()).isEqualTo("Cpus_allowed_list:\t" + cpu);
      assertThat(
              own.thenComposeAsync(
                      _ -> CompletableFuture.supplyAsync(AffinityTest::cpus, late), confined)
                  .join())
          .isEqualTo(cpus());
    }
  }

  private static String cpus() {
    try (Stream<String> lines = Files.lines(STATUS)) {
      return lines.filter(line -> line.startsWith("Cpus_allowed_list")).findAny().orElseThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package io.tidemark.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.tidemark.runtime.system.HeapLimit.Sample;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.management.NotificationEmitter;
import javax.management.NotificationListener;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HeapLimitTest {
  private static final long MIB = 1 << 20;

  private Sample last = new Sample(0, 0, 512 * MIB, 0);
  private HeapLimit limit = new HeapLimit(512 * MIB, 4096 * MIB, last);

  @Test
  void aLightLoadStaysInTheInitialHeap() {
    assertThat(collectAfter(10_000, 30, 200, 512)).isEqualTo(512);
  }

  @Test
  void aLastingLoadGetsRoomForEightSecondsOfGarbage() {
    assertThat(collectAfter(2_000, 200, 300, 512)).isEqualTo(768);
    assertThat(collectAfter(4_000, 200, 300, 700)).isEqualTo(1280);
    assertThat(collectAfter(6_000, 200, 300, 1200)).isEqualTo(1900);
    assertThat(collectAfter(8_000, 200, 300, 1800)).isEqualTo(1900);
  }

  @Test
  void aSpikeGetsFewNewPages() {
    assertThat(collectAfter(250, 2000, 200, 512)).isEqualTo(544);
  }

  @Test
  void aSpikeGetsThePagesOfAnEarlierOneAtOnce() {
    assertThat(collectAfter(10_000, 30, 200, 3000)).isEqualTo(512);
    assertThat(collectAfter(250, 2000, 200, 3000)).isEqualTo(3032);
  }

  @Test
  void whatStaysInUseGetsRoomAtOnceUpToTheWholeHeap() {
    assertThat(collectAfter(100, 1, 1000, 1000)).isEqualTo(1500);
    assertThat(collectAfter(100, 1, 3500, 3500)).isEqualTo(4096);
  }

  @Test
  void theInitialSizeIsTheLeastAndASmallHeapIsUsedWhole() {
    limit = new HeapLimit(2048 * MIB, 4096 * MIB, last);
    assertThat(collectAfter(10_000, 30, 200, 2048)).isEqualTo(2048);

    limit = new HeapLimit(32 * MIB, 256 * MIB, last);
    assertThat(collectAfter(10_000, 1, 20, 32)).isEqualTo(256);
  }

  @Test
  @Timeout(120)
  void aRealHeapFollowsItsDataAndKeepsItsBytes() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-Xms32m",
                "-Xmx1g",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Growing.class.getName())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(process.inputReader().readAllAsString()).isEqualTo("512, then more; same bytes");
    } finally {
      process.destroyForcibly();
    }
  }

  static final class Growing {
    private Growing() {}

    public static void main(String[] args) throws InterruptedException {
      HeapLimit.impose().followLoad(true);
      System.out.print(softLimit() / MIB);
      CountDownLatch risen = new CountDownLatch(1);
      NotificationListener afterTheLimit =
          (_, _) -> {
            if (softLimit() >= 540 * MIB) {
              risen.countDown();
            }
          };
      for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
        ((NotificationEmitter) collector).addNotificationListener(afterTheLimit, null, null);
      }
      byte[] data = new byte[(int) (360 * MIB)];
      Arrays.fill(data, (byte) 7);
      System.gc();
      System.out.print(risen.await(1, TimeUnit.MINUTES) ? ", then more" : ", and no more");
      HeapFile.descriptor().ifPresent(file -> HeapFile.fill(file, 0, 64 * MIB));
      boolean isSame = IntStream.range(0, data.length / 1024).allMatch(i -> data[i * 1024] == 7);
      System.out.print(isSame ? "; same bytes" : "; other bytes");
    }

    private static long softLimit() {
      return Long.parseLong(
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
              .getVMOption("SoftMaxHeapSize")
              .getValue());
    }
  }

  /** Returns the limit. All sizes are in MiB. */
  private long collectAfter(long millis, long allocatedPerSecond, long used, long touched) {
    last =
        new Sample(
            last.nanos() + millis * 1_000_000,
            used * MIB,
            touched * MIB,
            last.allocatedBytes() + allocatedPerSecond * MIB * millis / 1000);
    return limit.after(last) / MIB;
  }
}

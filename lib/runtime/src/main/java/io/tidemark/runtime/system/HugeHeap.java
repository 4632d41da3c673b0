package io.tidemark.runtime.system;

import static io.tidemark.runtime.system.HeapFile.PAGE_BYTES;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux for huge pages under ZGC's heap. That heap is shared memory, to which most kernels
 * give them only by {@code MADV_COLLAPSE}, and the JVM does not make that call. With small pages,
 * nearly every object that is out of the cache also misses the TLB.
 */
public final class HugeHeap {
  private static final Logger LOG = LoggerFactory.getLogger(HugeHeap.class);

  private static final Duration PAUSE = Duration.ofSeconds(20);

  private final LongConsumer request;
  private Set<Long> requested = Set.of();
  private List<String> mappings = List.of();

  HugeHeap(LongConsumer request) {
    this.request = request;
  }

  /**
   * Starts a thread that follows the heap as it grows. A kernel that declines is not asked twice.
   */
  public static void start() {
    Thread.ofPlatform().name("huge-heap").daemon().start(new HugeHeap(HeapFile::collapse)::run);
  }

  private void run() {
    try {
      while (true) {
        follow(Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1));
        Thread.sleep(PAUSE);
      }
    } catch (IOException | InterruptedException e) {
      LOG.debug("The heap gets no more huge pages", e);
    }
  }

  /** Requests each page of the heap that the last list of the process's mappings did not have. */
  void follow(List<String> lines) {
    List<String> heap = lines.stream().filter(line -> line.contains(HeapFile.NAME)).toList();
    if (heap.equals(mappings)) {
      return;
    }
    Set<Long> pages = new HashSet<>();
    for (String line : heap) {
      String[] range = line.split("[- ]", 3);
      long first = Math.ceilDiv(Long.parseLong(range[0], 16), PAGE_BYTES) * PAGE_BYTES;
      long last = Long.parseLong(range[1], 16) - PAGE_BYTES;
      for (long page = first; page <= last; page += PAGE_BYTES) {
        pages.add(page);
        if (!requested.contains(page)) {
          request.accept(page);
        }
      }
    }
    requested = pages;
    mappings = heap;
  }
}

package io.tidemark.coordinator.backup;

import io.tidemark.protocol.BackupExtent;
import io.tidemark.protocol.BackupManifest;
import io.tidemark.protocol.BackupManifest.Point;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.runtime.ObjectStoreFailure;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the store still has what the newest point needs, since each later point builds on it.
 * A pass looks for all of those objects in a listing, and reads the next few of them back.
 */
final class BackupAudit {
  private static final long PAUSE_NANOS = Duration.ofSeconds(20).toNanos();

  /** What a pass reads back, and what each request counts as. Stores charge for both. */
  private static final int BYTES_PER_PASS = 4 << 20;

  private static final int REQUEST_COST_BYTES = 32 << 10;

  private final BackupContext context;
  private final BackupPrefix prefix;

  // Only the pass that is running uses these four.
  private final NavigableMap<Long, int[]> nameHashesByManifest = new TreeMap<>();
  private final NavigableMap<String, List<BackupExtent>> unread = new TreeMap<>();
  private long readBackNumber;
  private long readBackEnd;

  private @Nullable Pass pass;
  private long passedNanos;
  private @Nullable String error;

  private record Pass(Point point, CompletableFuture<Void> done) {}

  BackupAudit(BackupContext context, BackupPrefix prefix) {
    this.context = context;
    this.prefix = prefix;
    passedNanos = context.nanos() - PAUSE_NANOS;
  }

  /** Returns why the store refused the last pass, if it did. */
  @Nullable String error() {
    return error;
  }

  /** Does what is due, and returns the loss that it has found, if any. */
  Optional<BackupManifest.Loss> step(Point newest) {
    if (pass == null && context.nanos() - passedNanos >= PAUSE_NANOS) {
      Runnable check =
          () -> {
            lookFor(newest);
            readBack(newest);
          };
      pass = new Pass(newest, CompletableFuture.runAsync(check, context.pool()));
    }
    if (pass == null || !pass.done.isDone()) {
      return Optional.empty();
    }
    Pass ended = pass;
    pass = null;
    passedNanos = context.nanos();
    error = null;
    if (ended.done.isCompletedExceptionally()) {
      ObjectStoreFailure failure = ObjectStoreFailure.of(ended.done.exceptionNow());
      if (!failure.isLoss()) {
        error = failure.isPassing() ? null : "it cannot be read back: " + failure.getMessage();
      } else if (ended.point.firstNeeded() == newest.firstNeeded()) {
        return Optional.of(new BackupManifest.Loss(newest, failure.getMessage()));
      } else {
        // The object may have been collected, so the newest point is checked at once.
        passedNanos -= PAUSE_NANOS;
      }
    }
    return Optional.empty();
  }

  /** Only a read that fails proves a loss, since a listing may be out of date. */
  private void lookFor(Point point) {
    int[] listed =
        prefix.namesFrom(point.firstNeeded()).mapToInt(String::hashCode).sorted().toArray();
    IntPredicate isListed = hash -> Arrays.binarySearch(listed, hash) >= 0;
    nameHashesByManifest.headMap(point.firstNeeded()).clear();
    for (long number = point.firstNeeded(); number <= point.number(); number++) {
      int[] needed = nameHashesByManifest.get(number);
      if (needed == null || !Arrays.stream(needed).allMatch(isListed)) {
        List<String> names =
            Stream.concat(
                    Stream.of(BackupPrefix.manifestName(number)),
                    objectsOf(number, point).keySet().stream())
                .toList();
        names.stream().filter(name -> !isListed.test(name.hashCode())).forEach(prefix::require);
        nameHashesByManifest.put(number, names.stream().mapToInt(String::hashCode).toArray());
      }
    }
  }

  private void readBack(Point point) {
    unread.keySet().removeIf(name -> BackupPrefix.numberOf(name) < point.firstNeeded());
    if (readBackNumber == 0) {
      // Many workers write faster than this reads, so a turn must not follow the newest point.
      readBackEnd = point.number();
    }
    for (long left = BYTES_PER_PASS; left > 0; left -= REQUEST_COST_BYTES) {
      Map.Entry<String, List<BackupExtent>> object = unread.firstEntry();
      if (object != null) {
        byte[] bytes = prefix.store().read(object.getKey());
        object.getValue().forEach(extent -> extent.check(bytes));
        unread.remove(object.getKey());
        left -= bytes.length;
      } else if (readBackNumber < readBackEnd) {
        long next = Math.max(readBackNumber + 1, point.firstNeeded());
        unread.putAll(objectsOf(next, point));
        readBackNumber = next;
      } else {
        readBackNumber = 0;
        return;
      }
    }
  }

  /** Returns the extents that a manifest names by their objects, but for those that may be gone. */
  private Map<String, List<BackupExtent>> objectsOf(long number, Point point) {
    BackupManifest manifest = prefix.manifest(number);
    return Stream.concat(
            manifest.pieces().stream().flatMap(piece -> piece.extents().stream()),
            Stream.ofNullable(manifest.contents()).map(BackupManifest.Contents::catalog))
        .filter(extent -> BackupPrefix.numberOf(extent.object()) >= point.firstNeeded())
        .collect(Collectors.groupingBy(BackupExtent::object));
  }
}

package io.tidemark.coordinator.backup;

import io.tidemark.protocol.BackupExtent;
import io.tidemark.protocol.BackupManifest;
import io.tidemark.protocol.BackupManifest.Point;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.runtime.ObjectStoreFailure;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The passes of a {@link BackupAudit}. Each looks in a listing for all objects that the newest
 * point needs and for the next of the older ones, and reads the next few of either kind back.
 * Passes block, and follow one another.
 */
final class ObjectChecks {
  /** What a pass reads back of each kind, and what a request counts as. Stores charge for both. */
  private static final int BYTES_PER_PASS = 4 << 20;

  private static final int REQUEST_COST_BYTES = 32 << 10;

  private final BackupPrefix prefix;
  private final NavigableMap<Long, int[]> nameHashesByManifest = new TreeMap<>();
  private final Turn ofNewest = new Turn();
  private final Turn ofOlder = new Turn();

  /** The search for older objects goes on from this manifest down. */
  private long nextSought;

  private long suspect;

  /** The objects with numbers in a range, which the manifests up to a last one name. */
  private record Wanted(long first, long end, long lastManifest) {}

  ObjectChecks(BackupPrefix prefix) {
    this.prefix = prefix;
  }

  /** Runs a pass, which throws an {@link ObjectStoreFailure} at the first object that fails. */
  void pass(Point oldest, Point newest) {
    Wanted current = new Wanted(newest.firstNeeded(), Long.MAX_VALUE, newest.number());
    nameHashesByManifest.headMap(current.first).clear();
    lookFor(current, current.first, current.lastManifest, nameHashesByManifest);
    ofNewest.readBack(current);
    Wanted older = new Wanted(oldest.firstNeeded(), newest.firstNeeded(), newest.number());
    if (older.first < older.end) {
      long last = nextSought < older.first ? older.lastManifest : nextSought;
      long first = Math.max(older.first, last - BYTES_PER_PASS / REQUEST_COST_BYTES + 1);
      // There are too many to keep their names.
      lookFor(older, first, last, new TreeMap<>());
      nextSought = first - 1;
      ofOlder.readBack(older);
    }
  }

  /** Returns the number of the object at which the last pass has failed. */
  long suspect() {
    return suspect;
  }

  /** Only a read that fails proves a loss, since a listing may be out of date. */
  private void lookFor(Wanted wanted, long first, long last, Map<Long, int[]> knownNames) {
    int[] listed = prefix.namesWithin(first, last).mapToInt(String::hashCode).sorted().toArray();
    IntPredicate isListed = hash -> Arrays.binarySearch(listed, hash) >= 0;
    for (long number = last; number >= first; number--) {
      int[] needed = knownNames.get(number);
      if (needed == null || !Arrays.stream(needed).allMatch(isListed)) {
        var names = objectsOf(number, wanted).keySet();
        for (String name : names) {
          if (!isListed.test(name.hashCode())) {
            suspect = BackupPrefix.numberOf(name);
            prefix.require(name);
          }
        }
        knownNames.put(
            number,
            Stream.concat(Stream.of(BackupPrefix.manifestName(number)), names.stream())
                .mapToInt(String::hashCode)
                .toArray());
      }
    }
  }

  /** Returns the wanted extents that a manifest names, by their objects. */
  private Map<String, List<BackupExtent>> objectsOf(long number, Wanted wanted) {
    suspect = number;
    BackupManifest manifest = prefix.manifest(number);
    return Stream.concat(
            manifest.pieces().stream().flatMap(piece -> piece.extents().stream()),
            Stream.ofNullable(manifest.contents()).map(BackupManifest.Contents::catalog))
        .filter(extent -> BackupPrefix.numberOf(extent.object()) >= wanted.first)
        .filter(extent -> BackupPrefix.numberOf(extent.object()) < wanted.end)
        .collect(Collectors.groupingBy(BackupExtent::object));
  }

  /** Reads objects back from the newest down, so that it ends however fast workers write more. */
  private final class Turn {
    private final NavigableMap<String, List<BackupExtent>> unread = new TreeMap<>();
    private long nextManifest;

    void readBack(Wanted wanted) {
      unread.keySet().removeIf(name -> BackupPrefix.numberOf(name) < wanted.first);
      if (unread.isEmpty() && nextManifest < wanted.first) {
        nextManifest = wanted.lastManifest;
      }
      for (long left = BYTES_PER_PASS; left > 0; left -= REQUEST_COST_BYTES) {
        Map.Entry<String, List<BackupExtent>> object = unread.firstEntry();
        if (object != null) {
          suspect = BackupPrefix.numberOf(object.getKey());
          byte[] bytes = prefix.store().read(object.getKey());
          object.getValue().forEach(extent -> extent.check(bytes));
          unread.remove(object.getKey());
          left -= bytes.length;
        } else if (nextManifest >= wanted.first) {
          unread.putAll(objectsOf(nextManifest, wanted));
          nextManifest--;
        } else {
          return;
        }
      }
    }
  }
}

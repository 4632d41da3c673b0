package io.tidemark.coordinator.backup;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.BackupExtent;
import io.tidemark.protocol.BackupManifest;
import io.tidemark.protocol.BackupManifest.Audited;
import io.tidemark.protocol.BackupManifest.Point;
import io.tidemark.protocol.BackupManifest.ReadBack;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.runtime.ObjectStore.Listed;
import io.tidemark.runtime.ObjectStoreFailure;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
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
  private static final int MOST_REWRITTEN = 50_000;

  private final BackupPrefix prefix;
  private final NavigableMap<Long, int[]> nameHashesByManifest = new TreeMap<>();
  private final Turn ofNewest;
  private final Turn ofOlder;

  /** Objects that are intact although they were written again, as by a copy. */
  private final Set<Listed> cleared = new HashSet<>();

  /** The search for older objects goes on from this manifest down. */
  private long nextSought;

  private long suspect;

  /** The objects with numbers in a range, which the manifests up to a last one name. */
  private record Wanted(long first, long end, long lastManifest) {}

  ObjectChecks(BackupPrefix prefix, Audited start) {
    this.prefix = prefix;
    nextSought = start.nextSought();
    ofNewest = new Turn(start.ofNewest());
    ofOlder = new Turn(start.ofOlder());
  }

  Audited reached() {
    return new Audited(nextSought, ofNewest.reached, ofOlder.reached);
  }

  /** Runs a pass, which throws an {@link ObjectStoreFailure} at the first object that fails. */
  void pass(Point oldest, Point newest) {
    Wanted current = new Wanted(newest.firstNeeded(), Long.MAX_VALUE, newest.number());
    nameHashesByManifest.headMap(current.first).clear();
    lookFor(current, current.first, current.lastManifest, nameHashesByManifest);
    ofNewest.advance(current);
    Wanted older = new Wanted(oldest.firstNeeded(), newest.firstNeeded(), newest.number());
    if (older.first < older.end) {
      long last = nextSought < older.first ? older.lastManifest : nextSought;
      long first = Math.max(older.first, last - BYTES_PER_PASS / REQUEST_COST_BYTES + 1);
      // There are too many to keep their names.
      lookFor(older, first, last, new TreeMap<>());
      nextSought = first - 1;
      ofOlder.advance(older);
    }
  }

  /** Returns the number of the object at which the last pass has failed. */
  long suspect() {
    return suspect;
  }

  /**
   * Only a read that fails proves a loss, since a listing may be out of date. An object that was
   * written after the manifest which names it is read at once, since a backup never does that.
   */
  private void lookFor(Wanted wanted, long first, long last, Map<Long, int[]> knownNames) {
    ObjectListing listing = new ObjectListing(prefix, first, last, MOST_REWRITTEN);
    long leftBytes = BYTES_PER_PASS;
    for (long number = last; number >= first; number--) {
      int[] needed = knownNames.get(number);
      boolean isTouched =
          needed != null
              && (listing.isRewritten(number)
                  || !cleared.containsAll(listing.writtenAfter(number, needed)));
      if (needed == null
          || !Arrays.stream(needed).allMatch(listing::has)
          || (leftBytes > 0 && isTouched)) {
        leftBytes -= isTouched ? REQUEST_COST_BYTES : 0;
        Map<String, List<BackupExtent>> objects = objectsOf(number, wanted);
        var names = objects.keySet();
        for (String name : names) {
          if (!listing.has(name.hashCode())) {
            suspect = BackupPrefix.numberOf(name);
            prefix.require(name);
          }
          List<Listed> rewritten = listing.writtenAfter(number, name.hashCode());
          if (leftBytes > 0 && !cleared.containsAll(rewritten)) {
            leftBytes -= readBack(name, requireNonNull(objects.get(name)));
            if (cleared.size() == MOST_REWRITTEN) {
              cleared.clear();
            }
            cleared.addAll(rewritten);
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
  private NavigableMap<String, List<BackupExtent>> objectsOf(long number, Wanted wanted) {
    suspect = number;
    BackupManifest manifest = prefix.manifest(number);
    return Stream.concat(
            manifest.pieces().stream().flatMap(piece -> piece.extents().stream()),
            Stream.ofNullable(manifest.contents()).map(BackupManifest.Contents::catalog))
        .filter(extent -> BackupPrefix.numberOf(extent.object()) >= wanted.first)
        .filter(extent -> BackupPrefix.numberOf(extent.object()) < wanted.end)
        .collect(Collectors.groupingBy(BackupExtent::object, TreeMap::new, Collectors.toList()));
  }

  /** Checks an object's contents, and returns what that has cost. */
  private long readBack(String name, List<BackupExtent> extents) {
    suspect = BackupPrefix.numberOf(name);
    byte[] bytes = prefix.store().read(name);
    extents.forEach(extent -> extent.check(bytes));
    return (long) REQUEST_COST_BYTES + bytes.length;
  }

  /** Reads objects back from the newest down, so that it ends however fast workers write more. */
  private final class Turn {
    private ReadBack reached;

    Turn(ReadBack reached) {
      this.reached = reached;
    }

    void advance(Wanted wanted) {
      if (reached.manifest() < wanted.first) {
        reached = new ReadBack(wanted.lastManifest, "");
      }
      for (long left = BYTES_PER_PASS; left > 0 && reached.manifest() >= wanted.first; ) {
        long number = reached.manifest();
        left -= REQUEST_COST_BYTES;
        for (var object :
            objectsOf(number, wanted).tailMap(reached.lastObject(), false).entrySet()) {
          if (left <= 0) {
            return;
          }
          left -= readBack(object.getKey(), object.getValue());
          reached = new ReadBack(number, object.getKey());
        }
        reached = new ReadBack(number - 1, "");
      }
    }
  }
}

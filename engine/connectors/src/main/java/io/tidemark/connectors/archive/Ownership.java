package io.tidemark.connectors.archive;

import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.progress.ArchiveOrder;
import io.tidemark.plan.source.WayOn;
import io.tidemark.runtime.ObjectStoreFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a source may write to an archive. Each owner has a numbered note, which can be
 * created only once, and the last one owns it. Calls block, and are safe from any thread.
 */
final class Ownership {
  private final ArchiveStore store;
  private final List<Owner> owners = new ArrayList<>();

  /**
   * A source of some cluster.
   *
   * @param claim see {@link ArchiveOptions#claim}
   * @param starts where the archive was to begin, had this owner been the first
   */
  record Owner(String identity, long cluster, int source, String claim, List<Long> starts) {
    boolean isSource(Owner other) {
      return cluster == other.cluster && source == other.source;
    }
  }

  /**
   * How an archive stands towards one source.
   *
   * @param owner the source's number if it may write, or else 0
   * @param refusal why it may not, unless it does not want to
   * @param starts see {@link Owner}. It is null if nobody has begun the archive.
   */
  record Right(int owner, @Nullable String refusal, @Nullable List<Long> starts) {
    static final Right NONE = new Right(0, null, null);

    long startOf(int partition) {
      return starts != null && partition < starts.size() ? starts.get(partition) : 0;
    }
  }

  Ownership(ArchiveStore store) {
    this.store = store;
  }

  /** Looks at the store, and becomes the owner if the order allows it. */
  synchronized Right check(ArchiveOrder order) {
    // A folder that is no longer mounted looks empty.
    if (!owners.isEmpty() && find(owners.size()) == null) {
      throw store.missing(nameOf(owners.size()));
    }
    while (true) {
      Owner next = find(owners.size() + 1);
      if (next != null) {
        owners.add(next);
      } else if (owners.isEmpty() && (order.isClaimed() || store.options().isPaused())) {
        if (order.isClaimed()) {
          throw store.missing(nameOf(1));
        }
        return Right.NONE;
      } else {
        Right right = decide(order);
        if (right != null) {
          return right;
        }
      }
    }
  }

  private @Nullable Owner find(int number) {
    try {
      return store.findNote(nameOf(number), Owner.class);
    } catch (ObjectStoreFailure e) {
      if (e.isVacant()) {
        return null;
      }
      throw e;
    }
  }

  /** Returns null after it has tried to add a note. */
  private @Nullable Right decide(ArchiveOrder order) {
    ArchiveOptions options = store.options();
    Owner self =
        new Owner(
            order.identity(),
            order.cluster(),
            order.source().id().value(),
            options.claim(),
            IntStream.range(0, order.origins().length)
                .mapToObj(p -> Math.max(order.origins()[p], order.logStart(p)))
                .toList());
    if (owners.isEmpty()) {
      if (order.logStarts().length == 0) {
        throw new ObjectStoreFailure(
            "it cannot begin until the brokers say where the topic does", true);
      }
      return claim(self);
    }
    List<Long> starts = owners.getFirst().starts;
    if (!owners.getFirst().identity.equals(self.identity)) {
      return new Right(
          0,
          "%s is the archive of another topic; set another url".formatted(options.url()),
          starts);
    } else if (options.isPaused()) {
      return new Right(0, null, starts);
    } else if (!self.claim.isEmpty()
        && owners.stream().noneMatch(old -> old.isSource(self) && old.claim.equals(self.claim))) {
      return claim(self);
    } else if (owners.getLast().isSource(self)) {
      return new Right(owners.size(), null, starts);
    }
    return new Right(
        0,
        "another source or cluster writes to %s; to take it over, run %s RESUME ARCHIVE"
            .formatted(options.url(), WayOn.ALTER_SOURCE),
        starts);
  }

  private @Nullable Right claim(Owner self) {
    String name = nameOf(owners.size() + 1);
    var _ = store.createNote(name, self);
    Owner written = store.findNote(name, Owner.class);
    if (written == null) {
      throw store.missing(name);
    } else if (store.createNote(name, written)) {
      store.objects().delete(name);
      throw new ObjectStoreFailure(
          "the server of %s overwrites objects in spite of If-None-Match"
              .formatted(store.options().url()),
          false);
    }
    return null;
  }

  private static String nameOf(int number) {
    return "_owners/" + number + ".json";
  }
}

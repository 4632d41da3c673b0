package io.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToWorker;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The committed epochs that are still readable, with their catalogs: all from the floor on, and the
 * earlier ones that are pinned or held, or have the rows of their locked tables. Workers collect
 * garbage by this alone.
 */
public final class ReadableEpochs {
  private final NavigableMap<Long, CommittedEpoch> epochs = new TreeMap<>();
  private final NavigableMap<Long, Catalog> catalogs = new TreeMap<>();
  private final SortedMap<Long, Pin> pins = new TreeMap<>();
  private SortedMap<NodeId, List<Long>> holds;
  private long floor;
  private long pinSerial;
  private @Nullable Withheld withheld;

  /**
   * Says that the newest epochs have a transaction's writes but not yet its DDL.
   *
   * @param served the last epoch before them
   * @param untilVersion the first catalog that has the DDL
   */
  record Withheld(long served, long untilVersion) {}

  /**
   * Users' pins of one epoch.
   *
   * @param count so that one user's release does not break another's pin
   * @param serial is new with each renewal
   * @param ageSeconds how long it has lasted since then, at least
   * @param users those who have taken it and are not administrators
   */
  public record Pin(long epoch, int count, long serial, long ageSeconds, List<String> users) {}

  /**
   * All of this in a snapshot.
   *
   * @param catalogs the oldest. Releases up to 0.2.0 stored them all here.
   * @param laterCatalogs the others, each as its difference from the one before
   */
  public record Image(
      List<CommittedEpoch> epochs,
      List<Catalog> catalogs,
      List<Pin> pins,
      SortedMap<NodeId, List<Long>> holds,
      long floor,
      long pinSerial,
      @Nullable Withheld withheld,
      List<CatalogDelta> laterCatalogs) {
    static final Image EMPTY =
        new Image(
            List.of(CommittedEpoch.ORIGIN),
            List.of(Catalog.EMPTY),
            List.of(),
            Collections.emptySortedMap(),
            0,
            0,
            null,
            List.of());
  }

  ReadableEpochs(Image image) {
    holds = image.holds();
    replaceWith(image);
  }

  void replaceWith(Image image) {
    epochs.clear();
    catalogs.clear();
    pins.clear();
    image.epochs().forEach(epoch -> epochs.put(epoch.epoch(), epoch));
    image.catalogs().forEach(this::define);
    image.laterCatalogs().forEach(delta -> define(delta.after(newestCatalog())));
    image.pins().forEach(pin -> pins.put(pin.epoch(), pin));
    holds = image.holds();
    floor = image.floor();
    pinSerial = image.pinSerial();
    withheld = image.withheld();
  }

  ReadableEpochs copy() {
    return new ReadableEpochs(
        new Image(
            List.copyOf(epochs.values()),
            List.copyOf(catalogs.values()),
            pins(),
            holds,
            floor,
            pinSerial,
            withheld,
            List.of()));
  }

  public Image image() {
    return rewritten(UnaryOperator.identity(), UnaryOperator.identity());
  }

  /** Returns an image of this in which each epoch and each catalog has been changed. */
  public Image rewritten(UnaryOperator<CommittedEpoch> ofEpoch, UnaryOperator<Catalog> ofCatalog) {
    List<Catalog> all = catalogs.values().stream().map(ofCatalog).toList();
    return new Image(
        epochs.values().stream().map(ofEpoch).toList(),
        List.of(all.getFirst()),
        pins(),
        holds,
        floor,
        pinSerial,
        withheld,
        CatalogDelta.along(all));
  }

  public CommittedEpoch latest() {
    return epochs.lastEntry().getValue();
  }

  /** Returns the newest epoch that gateways may hear of, which has no half of a transaction. */
  public CommittedEpoch served() {
    return withheld == null ? latest() : requireNonNull(epochs.get(withheld.served()));
  }

  /** Has no further epoch served until one has this catalog, or a later one. */
  void withhold(long untilVersion) {
    withheld = new Withheld(served().epoch(), untilVersion);
  }

  /** Returns the oldest epoch that short queries may be reading. */
  public CommittedEpoch atFloor() {
    return requireNonNull(epochs.ceilingEntry(floor)).getValue();
  }

  /** Returns the catalogs that are kept, the oldest first. */
  public List<Catalog> catalogs() {
    return List.copyOf(catalogs.values());
  }

  /** Returns those of the epochs that are pinned or held. */
  List<Catalog> heldCatalogs() {
    Set<Long> versions =
        pinnedOrHeld().stream()
            .flatMap(epoch -> Stream.ofNullable(epochs.get(epoch)))
            .map(CommittedEpoch::catalogVersion)
            .collect(Collectors.toSet());
    return catalogs.values().stream().filter(each -> versions.contains(each.version())).toList();
  }

  private Set<Long> pinnedOrHeld() {
    Set<Long> kept = new HashSet<>(pins.keySet());
    holds.values().forEach(kept::addAll);
    return kept;
  }

  /** Returns the catalog that the next epoch to open gets. */
  public Catalog newestCatalog() {
    return catalogs.lastEntry().getValue();
  }

  public Catalog catalogOf(CommittedEpoch epoch) {
    return requireNonNull(catalogs.get(epoch.catalogVersion()));
  }

  public List<Pin> pins() {
    return List.copyOf(pins.values());
  }

  public List<Long> pinnedEpochs() {
    return List.copyOf(pins.keySet());
  }

  public SortedMap<NodeId, List<Long>> holds() {
    return holds;
  }

  /** Returns the readable epochs in a range, both ends included. */
  public List<Long> readableEpochs(long from, long to) {
    return from > to ? List.of() : List.copyOf(epochs.subMap(from, true, to, true).keySet());
  }

  public long floor() {
    return floor;
  }

  /** Returns what workers must know to collect garbage. */
  public ToWorker.Committed notice(long generation) {
    SortedSet<RelationId> relations =
        catalogs.values().stream()
            .flatMap(Catalog::relations)
            .filter(relation -> !relation.isSink() || relation.building())
            .map(Relation::id)
            .collect(Collectors.toCollection(TreeSet::new));
    SortedMap<RelationId, List<Integer>> keptParts = new TreeMap<>();
    catalogs.values().stream()
        .flatMap(Catalog::views)
        .flatMap(view -> Stream.ofNullable(view.inheritance()))
        .flatMap(state -> state.kept().stream().map(KeptState.Kept::tables))
        .distinct()
        .forEach(tables ->
            tables
                .parts()
                .forEach(keptParts.computeIfAbsent(tables.owner(), _ -> new ArrayList<>())::add));
    epochs.values().forEach(epoch -> addPartsOfSinks(epoch, keptParts));
    long[] kept = epochs.headMap(floor).keySet().stream().mapToLong(Long::longValue).toArray();
    return new ToWorker.Committed(
        generation,
        latest().stamp(),
        latest().lagMillis(),
        floor,
        kept,
        newestCatalog().nextId(),
        relations,
        keptParts);
  }

  /** A published sink needs only its outbox, and those builds' rows that it has yet to send. */
  private static void addPartsOfSinks(CommittedEpoch epoch, Map<RelationId, List<Integer>> kept) {
    BinaryOperator<List<Integer>> union =
        (some, more) ->
            some.containsAll(more) ? some : Stream.concat(some.stream(), more.stream()).toList();
    for (SinkProgress sink : epoch.sinks()) {
      SinkProgress.Stop stop = sink.stop();
      if (stop == null || !stop.forGood() || !Timings.isKnownIn(stop.epoch(), epoch.epoch())) {
        kept.merge(sink.origin(), List.of(SinkProgress.OUTBOX_PART), union);
        sink.unsentBuilds()
            .keySet()
            .forEach(version -> kept.merge(version, SinkProgress.BUILD_PARTS, union));
      }
    }
  }

  /** Returns whether an epoch that is about to commit still lacks the DDL of earlier writes. */
  public boolean wouldWithhold(CommittedEpoch next) {
    return withheld != null && next.catalogVersion() < withheld.untilVersion();
  }

  void define(Catalog catalog) {
    catalogs.put(catalog.version(), catalog);
  }

  void startFrom(RestorePoint origin) {
    epochs.clear();
    catalogs.clear();
    floor = origin.epoch().epoch();
    // Of an earlier one, nothing is read but the rows that this names.
    origin
        .stamps()
        .forEach(stamp ->
            epochs.put(stamp.epoch(), origin.epoch().withStamp(stamp).withErrors(List.of())));
    epochs.put(floor, origin.epoch());
    define(origin.catalog());
  }

  void commit(CommitLogRecord.Commit commit) {
    epochs.put(commit.epoch().epoch(), commit.epoch());
    holds = commit.holds();
    floor = Math.clamp(commit.floor(), floor, served().epoch());
    if (withheld != null && commit.epoch().catalogVersion() >= withheld.untilVersion()) {
      withheld = null;
    }
    Set<Long> kept = pinnedOrHeld();
    kept.addAll(
        epochs.values().stream()
            .filter(each -> each.epoch() >= floor || kept.contains(each.epoch()))
            .flatMap(CommittedEpoch::priorEpochs)
            .toList());
    epochs.headMap(floor).keySet().retainAll(kept);
    Set<Long> versions =
        epochs.values().stream().map(CommittedEpoch::catalogVersion).collect(Collectors.toSet());
    catalogs.headMap(commit.epoch().catalogVersion()).keySet().retainAll(versions);
  }

  void pin(long epoch, int mostEpochs, @Nullable String user) {
    CommittedEpoch found = epochs.get(epoch);
    if (found == null || !found.priorEpochs().allMatch(epochs::containsKey)) {
      throw new SqlException(
          SqlState.SNAPSHOT_TOO_OLD, "epoch %d is no longer kept".formatted(epoch));
    }
    Pin earlier = pins.get(epoch);
    if (mostEpochs > 0 && pins.size() + (earlier == null ? 1 : 0) > mostEpochs) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "%d epochs are pinned, which is this user's limit; tidemark.pins lists them"
              .formatted(pins.size()));
    }
    SortedSet<String> users = new TreeSet<>(earlier == null ? List.of() : earlier.users());
    if (user != null) {
      requireShare(epoch, mostEpochs, user);
      users.add(user);
    }
    pins.put(
        epoch,
        new Pin(
            epoch, earlier == null ? 1 : earlier.count() + 1, ++pinSerial, 0, List.copyOf(users)));
  }

  /** Keeps one user from taking the pins that others need. */
  private void requireShare(long epoch, int mostEpochs, String user) {
    List<Pin> rest = pins.values().stream().filter(pin -> pin.epoch() != epoch).toList();
    long own = rest.stream().filter(pin -> pin.users().contains(user)).count();
    if (own >= mostEpochs - rest.size()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "user \"%s\" has pinned %d epochs, and the rest is kept for other users; pin less often"
              .formatted(user, own));
    }
  }

  boolean release(long epoch) {
    Pin pin = pins.remove(epoch);
    if (pin != null && pin.count() > 1) {
      pins.put(epoch, new Pin(epoch, pin.count() - 1, pin.serial(), pin.ageSeconds(), pin.users()));
    }
    return pin != null;
  }

  void age(SortedMap<Long, Long> secondsBySerial) {
    pins.replaceAll((epoch, pin) ->
        new Pin(
            epoch,
            pin.count(),
            pin.serial(),
            secondsBySerial.getOrDefault(pin.serial(), pin.ageSeconds()),
            pin.users()));
  }

  void expire(long epoch, long serial) {
    pins.computeIfPresent(epoch, (_, pin) -> pin.serial() == serial ? null : pin);
  }

  CommittedEpoch pinned(long epoch) {
    if (!pins.containsKey(epoch)) {
      throw new SqlException(SqlState.SNAPSHOT_TOO_OLD, "epoch %d is not pinned".formatted(epoch));
    }
    return requireNonNull(epochs.get(epoch));
  }
}

package io.tidemark.simulation;

import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A partitioned log of transfers in memory, with gaps in its offsets, that stands in for a topic.
 */
final class EventLog {
  /** Moves an amount between two accounts. A null amount makes the event unreadable. */
  record Event(
      long offset, long timeMillis, long payer, long payee, Long amount, long arrivalMillis) {}

  static final String IDENTITY = "log";

  private String identity = IDENTITY;
  private final List<NavigableMap<Long, Event>> partitions;
  private final List<Long> ends;
  private final EventLog original;
  private Supplier<Duration> arrivalClock = () -> Duration.ZERO;
  private Consumer<Clock> decoding = _ -> {};
  private boolean fillsPolls;
  private long[] starts = {};
  private boolean reachable = true;
  private final Set<Clock> cutOff = new HashSet<>();
  private final Set<Long> misfits = new HashSet<>();
  private boolean stalled;
  private boolean hasOneReader;
  private int readersOpened;
  private boolean broken;
  private boolean compacted;
  private boolean hidden;
  private boolean showsPartitions;
  private boolean outdatesSightings;
  private boolean stallsReplays;

  /** The methods of its connector that throw, as a bug in them would. */
  final Set<String> throwing = new HashSet<>();

  private EventLog(EventLog original) {
    this.original = original;
    partitions = original.partitions;
    ends = original.ends;
  }

  EventLog(int partitionCount) {
    original = this;
    partitions = new ArrayList<>();
    ends = new ArrayList<>();
    for (int i = 0; i < partitionCount; i++) {
      addPartition();
    }
  }

  int partitionCount() {
    return partitions.size();
  }

  void addPartition() {
    partitions.add(new TreeMap<>());
    ends.add(0L);
  }

  void append(RandomGenerator random, long timeMillis) {
    int partition = random.nextInt(partitions.size());
    long offset = ends.get(partition) + (random.nextInt(10) == 0 ? 2 : 0);
    // Squaring skews the accounts.
    long payer = (long) (40 * Math.pow(random.nextDouble(), 2));
    Long amount = random.nextInt(60) == 0 ? null : Long.valueOf(random.nextInt(1, 100));
    partitions
        .get(partition)
        .put(
            offset,
            new Event(
                offset,
                timeMillis,
                payer,
                random.nextInt(40),
                amount,
                arrivalClock.get().toMillis()));
    ends.set(partition, offset + (random.nextInt(10) == 0 ? 2 : 1));
  }

  void append(int partition, long payer, long payee, long amount) {
    append(partition, 0, payer, payee, amount);
  }

  void append(int partition, long timeMillis, long payer, long payee, Long amount) {
    long offset = ends.get(partition);
    partitions
        .get(partition)
        .put(
            offset,
            new Event(offset, timeMillis, payer, payee, amount, arrivalClock.get().toMillis()));
    ends.set(partition, offset + 1);
  }

  /** Returns the same events, which can be reached or not whether these can or not. */
  EventLog overAnotherLink() {
    return new EventLog(this);
  }

  /** Has the readers over this link reject the events at an offset. */
  void reject(long offset) {
    misfits.add(offset);
  }

  boolean rejects(Event event) {
    return event.amount() == null || misfits.contains(event.offset());
  }

  EventLog original() {
    return original;
  }

  /** Has the log say that it begins where it now ends. */
  void expireAll() {
    starts = ends();
  }

  void expireBefore(long... offsets) {
    starts = offsets;
  }

  /** Removes an event, which the readers then report. */
  void compact(int partition, long offset) {
    partitions.get(partition).remove(offset);
    compacted = true;
  }

  boolean isCompacted() {
    return compacted;
  }

  long[] starts() {
    return Arrays.copyOf(starts, ends.size());
  }

  /** Has its readers deliver nothing, although it answers. */
  void stallReaders(boolean now) {
    stalled = now;
  }

  boolean stallsReaders() {
    return stalled;
  }

  /** Has only its readers get answers, as when they are the first to connect after an outage. */
  void hideFromMonitors(boolean now) {
    hidden = now;
  }

  boolean isHiddenFromMonitors() {
    return hidden;
  }

  /** Has only its replays get no events. */
  void stallReplays(boolean now) {
    stallsReplays = now;
  }

  boolean stallsReplays() {
    return stallsReplays;
  }

  /** Has its monitors know only its partitions, as when a registry is down. */
  void showOnlyPartitions() {
    hidden = true;
    showsPartitions = true;
  }

  /** Has its monitors keep their last word on its partitions, as while they await an answer. */
  void outdateSightings(boolean now) {
    hidden = now;
    outdatesSightings = now;
  }

  boolean outdatesSightings() {
    return outdatesSightings;
  }

  boolean showsPartitions() {
    return showsPartitions;
  }

  /** Has its readers fail for good. */
  void breakReaders() {
    stalled = true;
    broken = true;
  }

  void allowOneReader(boolean onlyOne) {
    hasOneReader = onlyOne;
  }

  boolean hasOneReader() {
    return hasOneReader;
  }

  void noteReader() {
    readersOpened++;
  }

  int readersOpened() {
    return readersOpened;
  }

  boolean breaksReaders() {
    return broken;
  }

  long[] ends() {
    return ends.stream().mapToLong(Long::longValue).toArray();
  }

  /** Returns the first event at or after an offset, or null. */
  Event next(int partition, long offset) {
    Map.Entry<Long, Event> entry = partitions.get(partition).ceilingEntry(offset);
    return entry == null ? null : entry.getValue();
  }

  Collection<Event> before(int partition, long offset) {
    return partitions.get(partition).headMap(offset).values();
  }

  /** Has its readers take a step for each event, such as one that takes time. */
  void decodeBy(Consumer<Clock> step) {
    decoding = step;
  }

  /** Has them read as much at a time as real ones do. */
  void fillPolls() {
    fillsPolls = true;
  }

  boolean fillsPolls() {
    return fillsPolls;
  }

  void decodeOne(Clock process) {
    decoding.accept(process);
  }

  /** Has it note when each further event arrives, whatever time that carries. */
  void timeArrivalsBy(Supplier<Duration> clock) {
    arrivalClock = clock;
  }

  /** Returns when the last of the events before some offsets arrived, or 0. */
  long lastArrivalBefore(long[] offsets) {
    return IntStream.range(0, offsets.length)
        .mapToObj(p -> partitions.get(p).lowerEntry(offsets[p]))
        .filter(Objects::nonNull)
        .mapToLong(entry -> entry.getValue().arrivalMillis())
        .max()
        .orElse(0);
  }

  /** Returns when the first of the events from some offsets on arrived, or a time to come. */
  long firstArrivalFrom(long[] offsets) {
    return IntStream.range(0, offsets.length)
        .mapToObj(p -> next(p, offsets[p]))
        .filter(Objects::nonNull)
        .mapToLong(Event::arrivalMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  String identity() {
    return identity;
  }

  /** With another identity it is a log that was deleted and created again. */
  void setIdentity(String identity) {
    this.identity = identity;
  }

  boolean isReachable() {
    return reachable;
  }

  /** A process is known by its clock. */
  boolean isReachableBy(Clock process) {
    return reachable && !cutOff.contains(process);
  }

  void cutOff(Clock process) {
    cutOff.add(process);
  }

  void setReachable(boolean reachable) {
    this.reachable = reachable;
  }
}

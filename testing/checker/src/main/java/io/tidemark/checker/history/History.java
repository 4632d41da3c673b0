package io.tidemark.checker.history;

import io.tidemark.checker.history.Entry.Fault;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.schema.Query;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The entries of a run, with the orders and selections that several checks need. */
public final class History {
  private final List<Entry> entries;
  private final List<Read> answers;
  private final List<Fault> faults;
  private final Entry.Start start;
  private final Map<Class<?>, List<Entry>> byKind = new HashMap<>();

  /** The answers that raised the highest epoch seen, by when they arrived. */
  private final NavigableMap<Long, Read> newest = new TreeMap<>();

  public History(List<Entry> entries) {
    this.entries = List.copyOf(entries);
    start =
        all(Entry.Start.class)
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("the history has no Start entry"));
    faults = all(Fault.class).sorted(Comparator.comparingLong(Fault::start)).toList();
    answers =
        all(Read.class)
            .filter(read -> read.call().succeeded())
            .sorted(Comparator.comparingLong(read -> read.call().end()))
            .toList();
    long highest = Entry.NO_EPOCH;
    for (Read read : answers) {
      if (read.epoch() > highest) {
        highest = read.epoch();
        newest.put(read.call().end(), read);
      }
    }
  }

  /** Returns this history with one fault on all nodes for as long as the load ran. */
  public History withUnlistedFaults() {
    List<Integer> gateways = IntStream.range(0, start.gateways()).boxed().toList();
    Fault fault = new Fault("unlisted", gateways, start.time(), finish(), finish(), "");
    return new History(Stream.concat(entries.stream(), Stream.of(fault)).toList());
  }

  public <T extends Entry> Stream<T> all(Class<T> kind) {
    return byKind
        .computeIfAbsent(kind, _ -> entries.stream().filter(kind::isInstance).toList())
        .stream()
        .map(kind::cast);
  }

  public Entry.Start start() {
    return start;
  }

  /** Returns when the last reads began, or the last answer's time if the run was cut short. */
  public long finish() {
    return all(Entry.Finish.class)
        .map(Entry.Finish::time)
        .findFirst()
        .orElse(answers.isEmpty() ? start.time() : answers.getLast().call().end());
  }

  public List<Fault> faults() {
    return faults;
  }

  /** Returns when the next fault started, or else the end of time. */
  public long nextFaultAfter(long time) {
    return faults.stream()
        .mapToLong(Fault::start)
        .filter(t -> t > time)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the faults from which the cluster had not recovered at some time during the call. */
  public Stream<Fault> faultsDuring(Call call) {
    return faults.stream().filter(f -> f.start() <= call.end() && call.start() <= f.recovered());
  }

  /** Returns whether an operator changed the nodes during the call, and nothing failed. */
  public boolean onlyPlannedDuring(Call call) {
    return faultsDuring(call).findAny().isPresent() && faultsDuring(call).allMatch(Fault::planned);
  }

  /** Returns the reads that succeeded, in the order of their ends. */
  public List<Read> answers() {
    return answers;
  }

  public List<Read> answers(Query... queries) {
    List<Query> wanted = List.of(queries);
    return answers.stream().filter(read -> wanted.contains(read.query())).toList();
  }

  /** Returns the answers whose epoch is known, by epoch. */
  public List<Read> answersByEpoch(Query... queries) {
    return answers(queries).stream()
        .filter(read -> read.knownEpoch() != Entry.NO_EPOCH)
        .sorted(Comparator.comparingLong(Read::knownEpoch))
        .toList();
  }

  /** Returns the answer with the highest epoch among those that had arrived before this time. */
  public Optional<Read> newestBefore(long time) {
    return Optional.ofNullable(newest.lowerEntry(time)).map(Map.Entry::getValue);
  }

  /** Returns the times at which some client first saw a higher epoch. */
  public NavigableSet<Long> commitSightings() {
    return Collections.unmodifiableNavigableSet(newest.navigableKeySet());
  }
}

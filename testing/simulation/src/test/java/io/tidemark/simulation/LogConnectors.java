package io.tidemark.simulation;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.ProgressKeeper;
import io.tidemark.connectors.SinkTarget;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceMonitor.Found;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.topic.TopicMonitor;
import io.tidemark.connectors.topic.TopicReader;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.runtime.Clock;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Reads each source from the {@link EventLog} of its name. */
record LogConnectors(Map<String, EventLog> logs, Clock clock, SinkTopics topics)
    implements Connectors {
  @Override
  public SinkTarget target(Sink sink) {
    mayThrow(logs.get(sink.topic()), "target");
    return topics.target(sink);
  }

  private static void mayThrow(EventLog log, String method) {
    if (log != null && log.throwing.contains(method)) {
      throw new IllegalStateException("a bug in " + method);
    }
  }

  @Override
  public SourceMonitor monitor(Relation.Source source) {
    EventLog log = logs.get(source.name());
    mayThrow(log, "monitor");
    List<String> topic =
        logs.keySet().stream()
            .filter(name -> log != null && logs.get(name).equals(log.original()))
            .toList();
    return new TopicMonitor() {
      private Sighting last;

      @Override
      public ProgressKeeper keeper() {
        ProgressKeeper keeper = TopicMonitor.super.keeper();
        if (log == null || !log.throwing.contains("keeper")) {
          return keeper;
        }
        return (ProgressKeeper)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ProgressKeeper.class},
                (_, method, arguments) -> {
                  mayThrow(log, method.getName());
                  return method.invoke(keeper, arguments);
                });
      }

      @Override
      public Finding latest() {
        mayThrow(log, "latest");
        return log.isReachableBy(clock) && !log.isHiddenFromMonitors()
            ? new Found(log.identity() + " " + topic, log.starts(), log.ends(), clock.wallMillis())
            : new Unreachable("the log is down");
      }

      @Override
      public Sighting sighting() {
        mayThrow(log, "sighting");
        if (!log.outdatesSightings()) {
          last =
              log.showsPartitions()
                  ? new Sighting(
                      log.identity() + " " + topic, log.partitionCount(), clock.wallMillis())
                  : TopicMonitor.super.sighting();
        }
        return last;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public SourceReader reader(Relation.Source source, BitSet columns) {
    EventLog log = logs.get(source.name());
    mayThrow(log, "reader");
    log.noteReader();
    return new Reader(log, clock, source.types());
  }

  @Override
  public boolean hasOneReader(Relation.Source source) {
    EventLog log = logs.get(source.name());
    return log != null && log.hasOneReader();
  }

  private static final class Reader implements TopicReader {
    /** Few, so that replays and backlogs span several epochs. */
    private static final int EVENTS_PER_POLL = 3;

    private final EventLog log;
    private final Clock clock;
    private final List<SqlType> types;
    private final SortedMap<Integer, Long> positions = new TreeMap<>();
    private final Map<Integer, Long> limits = new HashMap<>();
    private final List<Position> places = new ArrayList<>();

    Reader(EventLog log, Clock clock, List<SqlType> types) {
      this.log = log;
      this.clock = clock;
      this.types = types;
    }

    @Override
    public void seek(String identity, int partition, long offset) {
      positions.put(partition, offset);
    }

    @Override
    public void unassign(int partition) {
      positions.remove(partition);
      limits.remove(partition);
    }

    @Override
    public void limit(int partition, long endOffset) {
      limits.put(partition, endOffset);
    }

    @Override
    public int poll(int maxEvents, SourceReader.Sink sink) {
      mayThrow(log, "poll");
      if (log.throwing.contains("recursion")) {
        throw new StackOverflowError("a bug in recursion");
      }
      if (!log.isReachable() || log.stallsReaders() || (sink.isReplay() && log.stallsReplays())) {
        return 0;
      }
      Vector[] columns = Batch.vectorsOf(types);
      places.clear();
      int most =
          log.fillsPolls()
              ? Math.ceilDiv(maxEvents, Math.max(1, positions.size()))
              : EVENTS_PER_POLL;
      positions.replaceAll((partition, position) -> read(partition, position, most, columns, sink));
      if (columns[0].size > 0 && sink.judgesTimes()) {
        sink.events(new Batch(columns, columns[0].size), places::get);
      } else if (columns[0].size > 0) {
        sink.events(new Batch(columns, columns[0].size));
      }
      return columns[0].size;
    }

    private long read(
        int partition, long from, int most, Vector[] columns, SourceReader.Sink sink) {
      long end = Math.min(log.ends()[partition], limits.getOrDefault(partition, UNLIMITED));
      long position = from;
      for (int i = 0; i < most; i++) {
        EventLog.Event event = log.next(partition, position);
        if (event == null || event.offset() >= end) {
          return Math.max(position, end);
        }
        log.decodeOne(clock);
        sink.claimed(partition, event.offset());
        if (log.rejects(event)) {
          sink.rejected(partition, event.offset(), "unreadable", new byte[] {'?'});
        } else {
          places.add(new Position(partition, event.offset(), event.timeMillis()));
          ((LongVector) columns[0]).add(event.payer());
          ((LongVector) columns[1]).add(event.payee());
          ((LongVector) columns[2]).add(event.amount());
          Arrays.stream(columns).skip(3).forEach(Vector::addNull);
        }
        position = event.offset() + 1;
      }
      return position;
    }

    @Override
    public long position(int partition) {
      return positions.get(partition);
    }

    @Override
    public LogHoles holes() {
      return log.isCompacted() ? LogHoles.COMPACTED : LogHoles.NONE;
    }

    @Override
    public long eventsLeft() {
      return positions.entrySet().stream()
          .filter(at -> log.next(at.getKey(), at.getValue()) != null)
          .count();
    }

    @Override
    public Optional<String> failure() {
      return Optional.of("the log is broken").filter(_ -> log.breaksReaders());
    }

    @Override
    public void close() {}
  }
}

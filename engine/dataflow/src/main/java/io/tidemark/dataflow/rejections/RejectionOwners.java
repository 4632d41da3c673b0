package io.tidemark.dataflow.rejections;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.tidemark.plan.catalog.Relation;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which source had which name while a shard's chunks of rejected events were added. An event has
 * only a name, which a RENAME may since have passed to another source.
 */
final class RejectionOwners {
  private static final long OPEN = Long.MAX_VALUE;

  /** The chunks after one number and up to another, in which a name may mean a source. */
  private record Span(int source, String name, long after, long last) {}

  private final List<Span> spans;
  private final Map<String, List<Span>> byName;

  private RejectionOwners(List<Span> spans) {
    this.spans = spans;
    byName = spans.stream().collect(groupingBy(Span::name));
  }

  static RejectionOwners parse(String text) {
    return new RejectionOwners(
        text.lines()
            .map(line -> line.split(" ", -1))
            .map(words ->
                new Span(
                    Integer.parseInt(words[0]),
                    new String(HexFormat.of().parseHex(words[1]), UTF_8),
                    Long.parseLong(words[2]),
                    Long.parseLong(words[3])))
            .toList());
  }

  /** Takes each source to have had all of its names from its first chunk on. */
  static RejectionOwners assumed(
      List<Relation.Source> sources, ToLongFunction<Relation.Source> chunksBefore) {
    List<Span> spans = new ArrayList<>();
    for (Relation.Source source : sources) {
      source
          .namesOnEvents()
          .forEach(name ->
              spans.add(
                  new Span(source.id().value(), name, chunksBefore.applyAsLong(source), OPEN)));
    }
    return new RejectionOwners(spans);
  }

  /** Returns the owners once these are the sources, after so many chunks. */
  RejectionOwners following(List<Relation.Source> sources, long chunks) {
    Set<Integer> alive = sources.stream().map(source -> source.id().value()).collect(toSet());
    Map<String, List<Relation.Source>> holders =
        sources.stream().collect(groupingBy(Relation::name));
    List<Span> next = new ArrayList<>();
    for (Span span : spans) {
      List<Relation.Source> named = holders.getOrDefault(span.name, List.of());
      boolean passedOn =
          span.last == OPEN
              && !named.isEmpty()
              && named.stream().noneMatch(source -> source.id().value() == span.source);
      if (alive.contains(span.source)) {
        next.add(passedOn ? new Span(span.source, span.name, span.after, chunks) : span);
      }
    }
    for (Relation.Source source : sources) {
      int id = source.id().value();
      if (spansOf(source.name()).noneMatch(span -> span.source == id && span.last == OPEN)) {
        next.add(new Span(id, source.name(), chunks, OPEN));
      }
    }
    return new RejectionOwners(next);
  }

  /** Returns whether an event with this name in this chunk may be one of the sources'. */
  boolean own(String name, long chunk) {
    return of(name, chunk).findAny().isPresent();
  }

  /** Returns the ids of the sources that such an event may be from. */
  IntStream of(String name, long chunk) {
    return spansOf(name)
        .filter(span -> span.after < chunk && chunk <= span.last)
        .mapToInt(Span::source)
        .distinct();
  }

  String format() {
    return spans.stream()
        .map(span ->
            span.source
                + " "
                + HexFormat.of().formatHex(span.name.getBytes(UTF_8))
                + " "
                + span.after
                + " "
                + span.last)
        .collect(joining("\n"));
  }

  private Stream<Span> spansOf(String name) {
    return byName.getOrDefault(name, List.of()).stream();
  }
}

package io.tidemark.connectors.sink;

import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress.Identity;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.AuthorizationException;

/**
 * Finds the slices of any sinks that write one topic, whatever their progress topics. A slice's
 * name has a hash of either topic's. All calls block.
 */
record TopicNeighbours(KafkaSink sink, SinkBrokers brokers) {
  private static final String TAGGED = ".*-p[0-9a-f]+-t[0-9a-f]+";

  /**
   * What other progress topics say.
   *
   * @param isWhole false if one is missing, or may not be read
   */
  record Elsewhere(Map<String, String> positions, boolean isWhole) {}

  /** Picks them from those that the brokers know, but for those of release 0.4.0. */
  List<String> slicesAmong(List<String> listed) {
    return listed.stream()
        .filter(name -> Identity.sinkOf(name).endsWith(sink.identitySuffix))
        .toList();
  }

  /** Returns false if a slice's name shows that it writes another topic. */
  boolean mayInclude(String slice) {
    String name = Identity.sinkOf(slice);
    return name.endsWith(sink.identitySuffix) || !name.matches(TAGGED);
  }

  /** Reads the positions of those slices that have other progress topics, as far as it may. */
  Elsewhere positionsElsewhere(List<String> slices, String topicId)
      throws ExecutionException, InterruptedException {
    SequencedMap<String, String> positions = new LinkedHashMap<>();
    Set<String> unread = new HashSet<>(slices);
    unread.removeIf(
        name -> uses(name, sink.progressTopic) || !Identity.sinkOf(name).matches(TAGGED));
    for (var group : byOtherProgressTopic(slices).entrySet()) {
      ProgressTopic topic = new ProgressTopic(sink, brokers, group.getKey());
      try {
        positions.putAll(topic.read(group.getValue(), topicId, topic.claimedEnd()).positions());
        group.getValue().forEach(unread::remove);
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof AuthorizationException)) {
          throw e;
        }
      }
    }
    return new Elsewhere(positions, unread.isEmpty());
  }

  /** Returns where to look for a slice's position. A name of release 0.4.0 does not tell. */
  List<String> progressTopicsOf(String slice) throws ExecutionException, InterruptedException {
    return Stream.concat(
            byOtherProgressTopic(List.of(slice)).keySet().stream(),
            Stream.of(sink.progressTopic, Sink.DEFAULT_PROGRESS_TOPIC))
        .distinct()
        .toList();
  }

  private Map<String, List<String>> byOtherProgressTopic(List<String> slices)
      throws ExecutionException, InterruptedException {
    Map<String, List<String>> groups = new TreeMap<>();
    List<String> others = slices.stream().filter(name -> !uses(name, sink.progressTopic)).toList();
    if (!others.isEmpty()) {
      for (String topic : brokers.admin.listTopics().names().get()) {
        groups.put(topic, others.stream().filter(name -> uses(name, topic)).toList());
      }
    }
    groups.values().removeIf(List::isEmpty);
    return groups;
  }

  private boolean uses(String slice, String progressTopic) {
    return Identity.sinkOf(slice).endsWith(Sink.progressTag(progressTopic) + sink.identitySuffix);
  }
}

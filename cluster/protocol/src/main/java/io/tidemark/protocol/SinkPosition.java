package io.tidemark.protocol;

import io.tidemark.plan.SinkProgress;
import java.util.Base64;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How far one slice of a sink has been sent. It is stored outside, in the same transaction as the
 * changes, as one line of text.
 *
 * @param history see {@link SinkProgress.Identity#history}
 * @param placementVersion under which its sender led the slice's shard
 * @param epoch that of the last change
 * @param key the last key of the outbox that has been sent whole
 * @param copies how many rows after that key have been sent too, which only appending sinks need
 */
public record SinkPosition(
    long history, long placementVersion, long epoch, byte[] key, long copies) {
  private static final String FORMAT = "1";

  public static SinkPosition parse(String text) {
    String[] words = text.split(" ", -1);
    if (words.length != 6 || !words[0].equals(FORMAT)) {
      throw new IllegalArgumentException("the sink's stored position has an unknown format");
    }
    return new SinkPosition(
        Long.parseLong(words[1]),
        Long.parseLong(words[2]),
        Long.parseLong(words[3]),
        Base64.getDecoder().decode(words[4]),
        Long.parseLong(words[5]));
  }

  public String text() {
    return Stream.of(
            FORMAT,
            history,
            placementVersion,
            epoch,
            Base64.getEncoder().encodeToString(key),
            copies)
        .map(String::valueOf)
        .collect(Collectors.joining(" "));
  }

  /** Returns why a sink cannot go on from here, if it cannot. */
  public Optional<String> conflictWith(SinkProgress.Identity identity) {
    if (history == identity.history()) {
      return Optional.empty();
    }
    Long shared = identity.earlierHistories().get(history);
    if (shared == null) {
      return Optional.of("another cluster, restored from a backup, has taken over its topic");
    }
    return epoch <= shared
        ? Optional.empty()
        : Optional.of(
            "its topic is ahead: it has epoch %d, and this cluster was restored from epoch %d"
                .formatted(epoch, shared));
  }
}

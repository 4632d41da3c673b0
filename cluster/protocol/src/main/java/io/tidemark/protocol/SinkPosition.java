package io.tidemark.protocol;

import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.types.Stamp;
import java.util.Base64;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How far one slice of a sink has been sent. It is stored outside, in the same transaction as the
 * changes, as one line of text.
 *
 * @param history see {@link SinkProgress.Identity#history}
 * @param cluster the {@link Lineage#lastingId} of the one that wrote it
 * @param point the epoch of the last change
 * @param key the last key of the outbox that has been sent whole
 * @param copies how many rows after that key have been sent too, which only appending sinks need
 */
public record SinkPosition(
    long history, long cluster, HistoryPoint point, byte[] key, long copies) {
  private static final String FORMAT = "2";

  /** Release 0.4.0 wrote the version of a placement where the generation now stands. */
  private static final String FORMAT_WITHOUT_GENERATION = "1";

  /** Returns one that is reached under an order. */
  public static SinkPosition of(
      long history, ToWorker.Ship order, long epoch, byte[] key, long copies) {
    Stamp stamp = new Stamp(order.served().generation(), epoch);
    return new SinkPosition(
        history, order.lastingId(), new HistoryPoint(stamp, order.generationId()), key, copies);
  }

  public static SinkPosition parse(String text) {
    String[] words = text.split(" ", -1);
    boolean isOld = words.length == 6 && words[0].equals(FORMAT_WITHOUT_GENERATION);
    if (!isOld && (words.length != 8 || !words[0].equals(FORMAT))) {
      throw new IllegalArgumentException("the sink's stored position has an unknown format");
    }
    return new SinkPosition(
        Long.parseLong(words[1]),
        isOld ? Lineage.NO_ID : Long.parseLong(words[7]),
        new HistoryPoint(
            new Stamp(
                isOld ? HistoryPoint.UNKNOWN_GENERATION : Long.parseLong(words[2]),
                Long.parseLong(words[3])),
            isOld ? Lineage.NO_ID : Long.parseLong(words[6])),
        Base64.getDecoder().decode(words[4]),
        Long.parseLong(words[5]));
  }

  /** Needs no parsing, since other clusters may write formats of later releases. */
  public static boolean isOfCluster(String text, long cluster) {
    return text.endsWith(" " + cluster);
  }

  public long epoch() {
    return point.stamp().epoch();
  }

  public String text() {
    return Stream.of(
            FORMAT,
            history,
            point.stamp().generation(),
            epoch(),
            Base64.getEncoder().encodeToString(key),
            copies,
            point.generationId(),
            cluster)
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
    return epoch() <= shared
        ? Optional.empty()
        : Optional.of(
            "its topic is ahead: it has epoch %d, and this cluster was restored from epoch %d"
                .formatted(epoch(), shared));
  }
}

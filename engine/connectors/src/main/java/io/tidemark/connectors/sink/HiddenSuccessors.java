package io.tidemark.connectors.sink;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.plan.catalog.SinkProgress.Identity;
import io.tidemark.plan.source.WayOn;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.KafkaException;

/**
 * Commits that the cluster has lost may have dropped a sink, and had another write its topic. That
 * one's position gives it away, if it can be found. Where that is not certain, nothing foreign may
 * follow the sink's own records. All calls block.
 */
record HiddenSuccessors(KafkaSink sink, SinkBrokers brokers, String slice, String topicId) {
  /**
   * Fails unless none can be hidden. It comes before the writer's fence, which makes the brokers
   * know the slice again.
   *
   * @param listed the slices of any topic that the brokers know
   * @param hasUnreadNeighbour whether one of this topic has a progress topic that cannot be read
   */
  void ruleOut(List<String> listed, boolean hasUnreadNeighbour)
      throws ExecutionException, InterruptedException {
    // The brokers forget the longest idle first, so they know whoever came after one they know.
    if (sink.sharesTopic || (!hasUnreadNeighbour && listed.stream().anyMatch(this::isOwn))) {
      return;
    }
    ProgressTopic.Contents own = ownProgress();
    // A sink of release 0.4.0 has no marks to go by, and the upgrade has marked it.
    if ((own.slices().isEmpty() && !hasUnreadNeighbour)
        || own.progress().values().stream().anyMatch(each -> each.marks() == null)) {
      return;
    }
    Optional<String> doubt =
        new ForeignRecords(sink, brokers, List.copyOf(own.slices())).after(own);
    // Otherwise another slice has passed this check meanwhile, and the records may be its own.
    if (doubt.isPresent() && ownProgress().equals(own)) {
      throw new SinkFailure(
          SinkFailure.Kind.LASTING,
          ("%s, and the brokers do not show whether another sink has taken its place; if one has, as"
                  + " in commits that the cluster has lost, create the sink again on an empty topic,"
                  + " and otherwise %s")
              .formatted(doubt.get(), WayOn.bySharingTopic()));
    }
  }

  private ProgressTopic.Contents ownProgress() throws ExecutionException, InterruptedException {
    ProgressTopic progress = new ProgressTopic(sink, brokers);
    try {
      ProgressTopic.Contents found =
          progress.exists()
              ? progress.readAll(topicId, progress.claimedEnd())
              : new ProgressTopic.Contents();
      found.progress().keySet().removeIf(name -> !isOwn(name));
      found.slices().removeIf(name -> !isOwn(name));
      found.beginnings().keySet().removeIf(name -> !isOwn(name));
      found.strangers().clear();
      found.mends().clear();
      return found;
    } catch (KafkaException | ExecutionException e) {
      throw sink.failureOf(e, sink.progressTopic);
    }
  }

  private boolean isOwn(String name) {
    return Identity.sinkOf(name).equals(Identity.sinkOf(slice));
  }
}

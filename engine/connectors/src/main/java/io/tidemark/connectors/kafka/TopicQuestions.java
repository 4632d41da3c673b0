package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceMonitor.Cleanup;
import io.tidemark.connectors.kafka.TopicLink.Layout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** The requests for a topic's settings and offsets, which both readers and monitors send. */
final class TopicQuestions {
  private TopicQuestions() {}

  static DescribeConfigsRequest.Builder cleanup(String topic) {
    DescribeConfigsResource settings =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(topic)
            .setConfigurationKeys(
                List.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.DELETE_RETENTION_MS_CONFIG));
    return new DescribeConfigsRequest.Builder(
        new DescribeConfigsRequestData().setResources(List.of(settings)));
  }

  /**
   * Reads the answer. A topic whose settings the login may not see may lose records in either way.
   */
  static Cleanup cleanupIn(DescribeConfigsResult answer) {
    Map<String, String> settings = new HashMap<>();
    answer.configs().forEach(setting -> settings.put(setting.name(), setting.value()));
    String policy = settings.get(TopicConfig.CLEANUP_POLICY_CONFIG);
    if (policy == null) {
      return Cleanup.UNKNOWN;
    }
    String retention = settings.get(TopicConfig.DELETE_RETENTION_MS_CONFIG);
    long millis = retention == null ? 0 : Long.parseLong(retention);
    return new Cleanup(
        policy.contains(TopicConfig.CLEANUP_POLICY_DELETE),
        policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT),
        true,
        // Redpanda says -1 for never.
        millis < 0 ? Long.MAX_VALUE : millis);
  }

  /**
   * Asks for an offset in each partition that a broker leads, by a time or Kafka's code for an end.
   */
  static ListOffsetsRequest.Builder offsets(
      String topic, Layout layout, Node leader, long which, IsolationLevel seen) {
    List<ListOffsetsPartition> led =
        layout.leaders().keySet().stream()
            .filter(index -> leader.equals(layout.leaders().get(index)))
            .map(index ->
                new ListOffsetsPartition()
                    .setPartitionIndex(index)
                    .setCurrentLeaderEpoch(layout.leaderEpoch(index))
                    .setTimestamp(which))
            .toList();
    return ListOffsetsRequest.Builder.forConsumer(false, seen)
        .setTargetTimes(List.of(new ListOffsetsTopic().setName(topic).setPartitions(led)));
  }
}

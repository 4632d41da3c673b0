package io.tidemark.connectors.kafka.client;

import io.tidemark.connectors.SourceMonitor.Cleanup;
import io.tidemark.connectors.kafka.client.TopicLink.Layout;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.jspecify.annotations.Nullable;

/** The requests for topics' leaders, settings and offsets, which both readers and monitors send. */
public final class TopicQuestions {
  public static final SharedQuestions.Kind<String, Description> METADATA = new Metadata();
  public static final SharedQuestions.Kind<String, DescribeConfigsResult> CLEANUP = new Settings();
  public static final SharedQuestions.Kind<OffsetForLeaderTopic, OffsetForLeaderTopicResult>
      EPOCH_ENDS = new EpochEnds();

  private TopicQuestions() {}

  /** What a broker has said of a topic, the wall time before it was asked, and how long it took. */
  public record Description(
      MetadataResponse cluster,
      MetadataResponse.TopicMetadata topic,
      long askedMillis,
      Duration took) {}

  private record Metadata() implements SharedQuestions.Kind<String, Description> {
    @Override
    public MetadataRequest.Builder request(List<String> topics) {
      return new MetadataRequest.Builder(topics, /* allowAutoTopicCreation= */ false);
    }

    @Override
    public Function<String, @Nullable Description> answers(ClientResponse response) {
      Map<String, Description> byTopic = new HashMap<>();
      if (response.responseBody() instanceof MetadataResponse cluster) {
        long askedMillis = response.receivedTimeMs() - response.requestLatencyMs();
        for (var topic : cluster.topicMetadata()) {
          byTopic.put(
              topic.topic(),
              new Description(
                  cluster,
                  topic,
                  askedMillis,
                  Duration.ofMillis(Math.max(0, response.requestLatencyMs()))));
        }
      }
      return byTopic::get;
    }
  }

  private record Settings() implements SharedQuestions.Kind<String, DescribeConfigsResult> {
    @Override
    public DescribeConfigsRequest.Builder request(List<String> topics) {
      List<String> keys =
          List.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.DELETE_RETENTION_MS_CONFIG);
      DescribeConfigsRequestData request = new DescribeConfigsRequestData();
      for (String topic : topics) {
        request
            .resources()
            .add(
                new DescribeConfigsResource()
                    .setResourceType(ConfigResource.Type.TOPIC.id())
                    .setResourceName(topic)
                    .setConfigurationKeys(keys));
      }
      return new DescribeConfigsRequest.Builder(request);
    }

    @Override
    public Function<String, @Nullable DescribeConfigsResult> answers(ClientResponse response) {
      if (!(response.responseBody() instanceof DescribeConfigsResponse answer)) {
        return _ -> null;
      }
      Map<String, DescribeConfigsResult> byTopic = new HashMap<>();
      answer.data().results().forEach(topic -> byTopic.put(topic.resourceName(), topic));
      return topic -> byTopic.computeIfAbsent(topic, _ -> new DescribeConfigsResult());
    }
  }

  private record EpochEnds()
      implements SharedQuestions.Kind<OffsetForLeaderTopic, OffsetForLeaderTopicResult> {
    @Override
    public OffsetsForLeaderEpochRequest.Builder request(List<OffsetForLeaderTopic> topics) {
      var all = new OffsetForLeaderTopicCollection();
      all.addAll(topics);
      return OffsetsForLeaderEpochRequest.Builder.forConsumer(all);
    }

    @Override
    public Function<String, @Nullable OffsetForLeaderTopicResult> answers(ClientResponse response) {
      return response.responseBody() instanceof OffsetsForLeaderEpochResponse answer
          ? answer.data().topics()::find
          : _ -> null;
    }
  }

  /** Asks a partition's present leader where a former leader epoch ends in its log. */
  public static OffsetForLeaderPartition endOfEpoch(
      int partition, int formerEpoch, int presentEpoch) {
    return new OffsetForLeaderPartition()
        .setPartition(partition)
        .setCurrentLeaderEpoch(presentEpoch)
        .setLeaderEpoch(formerEpoch);
  }

  /** Asks for an offset in each of some partitions, by a time or Kafka's code for an end. */
  public record Offsets(long which, IsolationLevel seen)
      implements SharedQuestions.Kind<ListOffsetsTopic, ListOffsetsTopicResponse> {
    /** Names the partitions of a topic that a broker leads. */
    public ListOffsetsTopic of(String topic, Layout layout, Node leader) {
      ListOffsetsTopic led = new ListOffsetsTopic().setName(topic);
      layout
          .leaders()
          .forEach((index, broker) -> {
            if (broker.equals(leader)) {
              led.partitions()
                  .add(
                      new ListOffsetsPartition()
                          .setPartitionIndex(index)
                          .setCurrentLeaderEpoch(layout.leaderEpoch(index))
                          .setTimestamp(which));
            }
          });
      return led;
    }

    @Override
    public ListOffsetsRequest.Builder request(List<ListOffsetsTopic> topics) {
      return ListOffsetsRequest.Builder.forConsumer(false, seen).setTargetTimes(topics);
    }

    @Override
    public Function<String, @Nullable ListOffsetsTopicResponse> answers(ClientResponse response) {
      Map<String, ListOffsetsTopicResponse> byTopic = new HashMap<>();
      if (response.responseBody() instanceof ListOffsetsResponse offsets) {
        offsets.topics().forEach(topic -> byTopic.put(topic.name(), topic));
      }
      return byTopic::get;
    }
  }

  /**
   * Reads the answer. A topic whose settings the login may not see may lose records in either way.
   */
  public static Cleanup cleanupIn(DescribeConfigsResult answer) {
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
}

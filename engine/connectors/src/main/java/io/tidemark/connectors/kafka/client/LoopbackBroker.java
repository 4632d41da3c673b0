package io.tidemark.connectors.kafka.client;

import io.tidemark.runtime.Clock;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/**
 * Just enough of a Kafka broker for sources to read made-up events, so that a warm-up runs the code
 * which real topics need. It stores nothing: every topic exists, and each fetch gets new events.
 */
public final class LoopbackBroker implements AutoCloseable {
  private static final List<ApiKeys> APIS =
      List.of(
          ApiKeys.API_VERSIONS,
          ApiKeys.METADATA,
          ApiKeys.LIST_OFFSETS,
          ApiKeys.DESCRIBE_CONFIGS,
          ApiKeys.FETCH);
  private static final int BROKER = 1;
  private static final int PARTITIONS = 6;
  private static final int LARGEST_REQUEST_BYTES = 64 << 10;
  private static final int MOST_EVENTS_PER_BATCH = 1000;
  private static final Duration EMPTY_FETCH = Duration.ofMillis(20);

  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final Clock clock;
  private final LongFunction<byte[]> events;
  private volatile long startMillis;
  private volatile int eventsPerSecond;

  /** Starts with empty topics. The function makes an event for a wall time, on any thread. */
  public LoopbackBroker(Clock clock, LongFunction<byte[]> events) throws IOException {
    this.clock = clock;
    this.events = events;
    Thread.ofPlatform().name("loopback-broker").daemon().start(this::accept);
  }

  public String address() {
    return server.getInetAddress().getHostAddress() + ":" + server.getLocalPort();
  }

  /** From now on, each topic grows at this rate. */
  public void flow(int rate) {
    startMillis = clock.wallMillis();
    eventsPerSecond = rate;
  }

  /** Takes no more connections. Those that are open end with their readers. */
  @Override
  public void close() throws IOException {
    server.close();
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = server.accept();
        Thread.ofPlatform().name("loopback-broker").daemon().start(() -> serve(socket));
      }
    } catch (IOException _) {
      // It has been closed.
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      DataInputStream in = new DataInputStream(socket.getInputStream());
      while (!server.isClosed()) {
        byte[] request = new byte[Math.clamp(in.readInt(), 0, LARGEST_REQUEST_BYTES)];
        in.readFully(request);
        ByteBuffer answer = answer(ByteBuffer.wrap(request));
        ByteBuffer framed = ByteBuffer.allocate(Integer.BYTES + answer.remaining());
        socket.getOutputStream().write(framed.putInt(answer.remaining()).put(answer).array());
      }
    } catch (IOException _) {
      // The reader has hung up.
    }
  }

  private ByteBuffer answer(ByteBuffer request) throws IOException {
    RequestHeader header = RequestHeader.parse(request);
    ByteBufferAccessor body = new ByteBufferAccessor(request);
    short version = header.apiVersion();
    ApiMessage answer =
        switch (header.apiKey()) {
          case API_VERSIONS -> versions();
          case METADATA -> metadata(new MetadataRequestData(body, version));
          case LIST_OFFSETS -> offsets(new ListOffsetsRequestData(body, version));
          case DESCRIBE_CONFIGS -> new DescribeConfigsResponseData();
          case FETCH -> fetch(new FetchRequestData(body, version));
          default -> throw new IOException("no reader asks for " + header.apiKey());
        };
    ResponseHeader reply = header.toResponseHeader();
    return RequestUtils.serialize(reply.data(), reply.headerVersion(), answer, version);
  }

  private static ApiMessage versions() {
    ApiVersionsResponseData answer = new ApiVersionsResponseData();
    APIS.forEach(api -> answer.apiKeys().add(ApiVersionsResponse.toApiVersion(api)));
    return answer;
  }

  private ApiMessage metadata(MetadataRequestData request) {
    MetadataResponseData answer = new MetadataResponseData();
    answer
        .brokers()
        .add(
            new MetadataResponseBroker()
                .setNodeId(BROKER)
                .setHost(server.getInetAddress().getHostAddress())
                .setPort(server.getLocalPort()));
    List<MetadataResponsePartition> partitions =
        IntStream.range(0, PARTITIONS)
            .mapToObj(index ->
                new MetadataResponsePartition()
                    .setPartitionIndex(index)
                    .setLeaderId(BROKER)
                    .setLeaderEpoch(0)
                    .setReplicaNodes(List.of(BROKER)))
            .toList();
    for (var topic : request.topics()) {
      answer
          .topics()
          .add(
              new MetadataResponseTopic()
                  .setName(topic.name())
                  .setTopicId(new Uuid(BROKER, topic.name().hashCode()))
                  .setPartitions(partitions));
    }
    return answer;
  }

  private ApiMessage offsets(ListOffsetsRequestData request) {
    ListOffsetsResponseData answer = new ListOffsetsResponseData();
    for (var topic : request.topics()) {
      List<ListOffsetsPartitionResponse> partitions = new ArrayList<>();
      for (var partition : topic.partitions()) {
        boolean earliest = partition.timestamp() == ListOffsetsRequest.EARLIEST_TIMESTAMP;
        partitions.add(
            new ListOffsetsPartitionResponse()
                .setPartitionIndex(partition.partitionIndex())
                .setOffset(earliest ? 0 : end()));
      }
      answer
          .topics()
          .add(new ListOffsetsTopicResponse().setName(topic.name()).setPartitions(partitions));
    }
    return answer;
  }

  private ApiMessage fetch(FetchRequestData request) {
    if (eventsPerSecond == 0) {
      LockSupport.parkNanos(EMPTY_FETCH.toNanos());
    }
    long end = end();
    FetchResponseData answer = new FetchResponseData();
    for (var topic : request.topics()) {
      var found = new FetchResponseData.FetchableTopicResponse().setTopicId(topic.topicId());
      for (var partition : topic.partitions()) {
        found
            .partitions()
            .add(
                new FetchResponseData.PartitionData()
                    .setPartitionIndex(partition.partition())
                    .setHighWatermark(end)
                    .setLastStableOffset(end)
                    .setRecords(batch(partition.fetchOffset(), end)));
      }
      answer.responses().add(found);
    }
    return answer;
  }

  private MemoryRecords batch(long from, long end) {
    SimpleRecord[] records = new SimpleRecord[Math.clamp(end - from, 0, MOST_EVENTS_PER_BATCH)];
    Arrays.setAll(
        records,
        i -> {
          long millis = startMillis + (from + i) * PARTITIONS * 1000 / eventsPerSecond;
          return new SimpleRecord(millis, null, events.apply(millis));
        });
    return MemoryRecords.withRecords(
        from, Compression.lz4().build(), /* partitionLeaderEpoch= */ 0, records);
  }

  private long end() {
    return eventsPerSecond * Math.max(0, clock.wallMillis() - startMillis) / 1000 / PARTITIONS;
  }
}

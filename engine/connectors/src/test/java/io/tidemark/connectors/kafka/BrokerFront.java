package io.tidemark.connectors.kafka;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** Stands before a broker, and lets a test change each answer to a request. */
public final class BrokerFront implements AutoCloseable {
  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final int brokerPort;
  public volatile BiConsumer<ApiMessage, ApiMessage> change = (_, _) -> {};

  private volatile boolean hidesTruncation;
  private volatile boolean readsAhead;

  public BrokerFront(String broker) throws IOException {
    brokerPort = Integer.parseInt(broker.substring(broker.lastIndexOf(':') + 1));
    Thread.startVirtualThread(this::serve);
  }

  /** Has fetches report no truncation from now on, as Redpanda's do not. */
  public void hideTruncation() {
    hidesTruncation = true;
  }

  /** Answers a request for offsets only once the next request has come, as over a long link. */
  public void readAhead() {
    readsAhead = true;
  }

  /** Has metadata name no leader epochs from now on, as the protocol allows. */
  public void hideLeaderEpochs() {
    change =
        (_, answer) -> {
          if (answer instanceof MetadataResponseData metadata) {
            metadata
                .topics()
                .forEach(topic -> topic.partitions().forEach(p -> p.setLeaderEpoch(-1)));
          }
        };
  }

  public String address() {
    return server.getInetAddress().getHostAddress() + ":" + server.getLocalPort();
  }

  private void serve() {
    try (Socket near = accept();
        Socket far = new Socket(server.getInetAddress(), brokerPort)) {
      ByteBuffer next = null;
      while (true) {
        ByteBuffer request = next == null ? receive(near) : next;
        next =
            readsAhead && RequestHeader.parse(request.duplicate()).apiKey() == ApiKeys.LIST_OFFSETS
                ? receive(near)
                : null;
        send(far, hidesTruncation ? withoutLastEpochs(request) : request);
        send(near, changed(request, receive(far)));
      }
    } catch (IOException _) {
      // One side has hung up.
    }
  }

  private Socket accept() throws IOException {
    Socket near = server.accept();
    Thread.startVirtualThread(this::serve);
    return near;
  }

  private static ByteBuffer withoutLastEpochs(ByteBuffer request) {
    ByteBuffer body = request.duplicate();
    RequestHeader header = RequestHeader.parse(body);
    if (header.apiKey() != ApiKeys.FETCH) {
      return request;
    }
    var fetch = new FetchRequestData(new ByteBufferAccessor(body), header.apiVersion());
    fetch.topics().forEach(topic -> topic.partitions().forEach(p -> p.setLastFetchedEpoch(-1)));
    return RequestUtils.serialize(
        header.data(), header.headerVersion(), fetch, header.apiVersion());
  }

  private ByteBuffer changed(ByteBuffer request, ByteBuffer response) {
    RequestHeader header = RequestHeader.parse(request);
    short version = header.apiVersion();
    ApiMessage answer = AbstractResponse.parseResponse(response, header).data();
    if (answer instanceof MetadataResponseData metadata) {
      metadata.brokers().forEach(broker -> broker.setPort(server.getLocalPort()));
    }
    change.accept(
        AbstractRequest.parseRequest(header.apiKey(), version, new ByteBufferAccessor(request))
            .request
            .data(),
        answer);
    ResponseHeader reply = header.toResponseHeader();
    return RequestUtils.serialize(reply.data(), reply.headerVersion(), answer, version);
  }

  private static ByteBuffer receive(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return ByteBuffer.wrap(in.readNBytes(in.readInt()));
  }

  private static void send(Socket socket, ByteBuffer bytes) throws IOException {
    socket.setTcpNoDelay(true);
    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(bytes.remaining());
    out.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}

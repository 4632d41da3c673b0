package io.tidemark.gateway.wire;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LentSocketTest {
  private final AtomicInteger leftovers = new AtomicInteger();

  @Test
  void eachByteIsSentOrTakenBackEvenOnceTheOriginalIsClosed() throws IOException {
    assumeTrue(Epoll.isAvailable());
    byte[] reply = new byte[32 << 20];
    new Random(1).nextBytes(reply);
    ByteBuffer buffer = ByteBuffer.allocateDirect(reply.length);
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Socket original = Socket.newSocketStream();
      var _ = original.connect(server.getLocalSocketAddress());
      try (var peer = server.accept()) {
        LentSocket lent = requireNonNull(LentSocket.of(original, leftovers::incrementAndGet));
        original.close();

        lent.put(reply);
        lent.send(buffer);
        byte[] rest = requireNonNull(lent.takeBack());
        lent.send(buffer);
        lent.close();

        byte[] received = peer.getInputStream().readAllBytes();
        assertThat(received).isNotEmpty();
        assertThat(buffer.clear().put(received).put(rest).flip()).isEqualTo(ByteBuffer.wrap(reply));
        assertThat(leftovers).hasValue(1);
      }
    }
  }
}

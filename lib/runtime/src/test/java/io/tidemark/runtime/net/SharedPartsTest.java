package io.tidemark.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.runtime.Channel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedPartsTest {
  record Message(byte[] bytes) {}

  @Test
  void whatAGatewayIsSentTwiceIsOneArray() {
    byte[] first = received(Channel.GATEWAY);

    assertThat(received(Channel.CONFIRMED)).isSameAs(first);
    assertThat(received(Channel.DATA)).isEqualTo(first).isNotSameAs(first);
  }

  private static byte[] received(Channel channel) {
    ByteBuf wire = Unpooled.buffer(2000);
    var _ = new MessageFrame(new Message(new byte[1000])).writeTo(wire);
    List<byte[]> parts = new ArrayList<>();
    new FrameReader(
            InboundConnection.sharingOn(channel), (_, attachments) -> parts.addAll(attachments))
        .read(wire);
    return parts.getFirst();
  }
}

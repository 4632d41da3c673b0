package io.tidemark.gateway.wire;

import static java.util.Objects.requireNonNull;

import io.netty.channel.unix.Buffer;
import io.tidemark.gateway.session.QueryBatcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replies to one event loop's short queries. They share a buffer until the round's end. */
final class ShortReplies extends ReplyWriter {
  private static final int MAX_REPLIES = 64;

  private final QueryBatcher rounds;
  private final Offloader offloader;
  private final Runnable sending = this::send;

  private final long address;
  private final @Nullable ShortPath[] recipients = new ShortPath[MAX_REPLIES];
  private final int[] ends = new int[MAX_REPLIES];
  private int count;

  /** Takes whether replies may go to sockets directly, which needs Netty's native library. */
  ShortReplies(QueryBatcher rounds, Offloader offloader, boolean direct) {
    this.offloader = offloader;
    this.rounds = rounds;
    address = direct ? Buffer.memoryAddress(memory) : 0;
  }

  /** Ends the reply that is being written. */
  void finish(ShortPath recipient) {
    if (count == 0) {
      rounds.flush(sending);
    }
    recipients[count] = recipient;
    ends[count++] = complete;
    start = complete;
    if (count == MAX_REPLIES || complete > BUFFER_BYTES / 2) {
      send();
    }
  }

  private void send() {
    List<LentSocket> lent = offloader.sends(count) ? new ArrayList<>(count) : null;
    try {
      for (int i = 0; i < count; i++) {
        requireNonNull(recipients[i]).send(out, address, i == 0 ? 0 : ends[i - 1], ends[i], lent);
      }
    } finally {
      Arrays.fill(recipients, 0, count, null);
      count = 0;
      start = 0;
      complete = 0;
      if (lent != null && !lent.isEmpty()) {
        offloader.send(lent);
      }
    }
  }
}

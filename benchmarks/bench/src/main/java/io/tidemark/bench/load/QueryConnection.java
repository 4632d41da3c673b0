package io.tidemark.bench.load;

import io.netty.channel.EventLoop;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.bench.wire.WireClient;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A connection that runs the mix's queries, one at a time. Its replies come on its event loop. */
interface QueryConnection {
  /** Connects and prepares the mix's statements. */
  void open(EventLoop loop, WireClient.Reply opened);

  /** Sends a query. Its rows go to {@code rows}, unless that is null, with | between values. */
  void send(Query query, @Nullable List<String> rows, WireClient.Reply reply);

  Gateway gateway();

  boolean isOpen();

  void close();
}

package io.tidemark.runtime.net;

import io.tidemark.runtime.Channel;
import java.time.Duration;

/** The classes of channels. Each has its own threads, so that one cannot delay another. */
enum Traffic {
  CONTROL(1, 64 << 20, Duration.ofMillis(1500)),
  QUERY(1, 256 << 20, Duration.ofMillis(1500)),
  BULK(
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 2),
      256 << 20,
      Duration.ofSeconds(4));

  final int threads;

  /** How many bytes may wait for one connection before further messages are dropped. */
  final long maxWaitingBytes;

  /** How long a peer may leave what it was sent unread before its connection counts as dead. */
  final Duration patience;

  Traffic(int threads, long maxWaitingBytes, Duration patience) {
    this.threads = threads;
    this.maxWaitingBytes = maxWaitingBytes;
    this.patience = patience;
  }

  /** Returns how long a receiver may take to show that it reads. */
  Duration receiptDelay() {
    return patience.dividedBy(4);
  }

  static Traffic of(Channel channel) {
    return switch (channel) {
      case RAFT, COORDINATOR, WORKER, GATEWAY, MEMBERSHIP, PING -> CONTROL;
      case REQUEST, RESPONSE, ANSWERS, CONFIRM, CONFIRMED -> QUERY;
      case DATA, COPY, FEED -> BULK;
    };
  }
}

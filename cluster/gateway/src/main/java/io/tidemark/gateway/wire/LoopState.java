package io.tidemark.gateway.wire;

import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.tidemark.gateway.execution.Verdicts;
import io.tidemark.gateway.session.Services;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What the connections of one event loop share. It belongs to that loop. */
public final class LoopState {
  final Services services;
  final Verdicts verdicts = new Verdicts();
  final EventLoop loop;
  final ShortReplies replies;
  final JointQueries joint;
  final Offloader offloader;

  /** Is null without epoll, and Netty then reads every socket. */
  final @Nullable Poller poller;

  /** Weak, since a statement that its sessions have closed is no longer charged to anyone. */
  private final Map<Object, WeakReference<Object>> shared = new WeakHashMap<>();

  public LoopState(
      Services services, EventLoop loop, boolean epoll, Executor threads, Readers readers) {
    this.services = services;
    this.loop = loop;
    offloader = new Offloader(services.rounds(), threads, readers);
    replies = new ShortReplies(services.rounds(), offloader, epoll);
    joint = new JointQueries(services.rounds());
    poller = epoll ? new Poller((IoEventLoop) loop, services.rounds().pace()) : null;
  }

  /**
   * Returns one instance for all equal values. What thousands of connections have in common then
   * stays in the CPU's cache.
   */
  @SuppressWarnings("unchecked") // Only a record of the same class is equal.
  <T extends Record> T share(T value) {
    WeakReference<Object> known = shared.get(value);
    Object equal = known == null ? null : known.get();
    if (equal == null) {
      shared.put(value, new WeakReference<>(value));
    }
    return equal == null ? value : (T) equal;
  }
}

package io.tidemark.runtime.net;

import io.netty.channel.EventLoop;
import io.tidemark.runtime.Network;
import io.tidemark.types.MemoryPool;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way to one peer on one channel. It connects whenever messages wait and it has no connection.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The scheduled task cannot fail.
final class Link {
  private static final Logger LOG = LoggerFactory.getLogger(Link.class);

  private final Sockets sockets;
  private final Supplier<Hello> greeting;
  private final BooleanSupplier isPeerBusy;
  private final EventLoop loop;
  private final SendQueue outbox;
  private final AtomicBoolean flushDue = new AtomicBoolean();
  private final AtomicBoolean overflowing = new AtomicBoolean();
  private final Map<Address, String> lastFailures = new HashMap<>();
  private volatile Hello hello;
  private List<Address> addresses;
  private Address address;
  private volatile @Nullable PeerConnection connection;
  private volatile boolean lastAttemptFailed;
  private boolean resting;

  /** Whether the waiting messages have already outlasted an attempt that got no answer. */
  private boolean isSecondTry;

  Link(
      Sockets sockets,
      MemoryPool unsent,
      Supplier<Hello> greeting,
      BooleanSupplier isPeerBusy,
      List<Address> addresses) {
    this.isPeerBusy = isPeerBusy;
    hello = greeting.get();
    Traffic traffic = Traffic.of(hello.channel());
    this.sockets = sockets;
    this.greeting = greeting;
    this.addresses = addresses;
    address = addresses.getFirst();
    loop = sockets.nextLoop(traffic);
    outbox = new SendQueue(traffic.maxWaitingBytes, unsent, System::nanoTime);
  }

  /** Safe from any thread. */
  void send(MessageFrame frame) {
    PeerConnection current = connection;
    if (current != null && current.trySend(frame)) {
      if (!current.needsFlush()) {
        return;
      }
    } else if (!outbox.offer(frame) && overflowing.compareAndSet(false, true)) {
      LOG.warn(
          "Dropping {} messages to {}: too many bytes wait for it", hello.channel(), hello.to());
    }
    if (flushDue.compareAndSet(false, true)) {
      onLoop(this::flush);
    }
  }

  /** Takes the first address, and the others in turn while none answers. Safe from any thread. */
  void moveTo(List<Address> newAddresses) {
    onLoop(() -> {
      addresses = newAddresses;
      if (!address.equals(addresses.getFirst())) {
        address = addresses.getFirst();
        if (connection != null) {
          connection.close("it moved to " + address);
        }
      }
    });
  }

  /** Connects anew, so that the peer judges the present hello. Safe from any thread. */
  void greetAgain() {
    onLoop(() -> {
      if (connection != null) {
        connection.renew();
      }
    });
  }

  /** Safe from any thread. */
  boolean isUnreachable() {
    PeerConnection current = connection;
    return lastAttemptFailed && (current == null || !current.isWelcomed());
  }

  private void flush() {
    flushDue.set(false);
    if (connection != null) {
      connection.flush();
    } else if (!resting && !outbox.isEmpty()) {
      connect();
    }
    if (outbox.isEmpty()) {
      overflowing.setRelease(false);
    }
  }

  private void connect() {
    Address target = address;
    hello = greeting.get();
    var attempt =
        new PeerConnection(
            hello, outbox, this::isSilenceExcused, (end, reason) -> ended(target, end, reason));
    connection = attempt;
    // A slow name server must not hold up the loop's other connections.
    Thread.startVirtualThread(() -> {
      InetSocketAddress resolved = target.resolve();
      onLoop(() -> attempt.open(sockets, loop, resolved));
    });
  }

  private boolean isSilenceExcused(Duration silence) {
    return isPeerBusy.getAsBoolean()
        || (silence.compareTo(Network.STARVED_SILENCE) < 0 && sockets.cpuShortage.exists());
  }

  private void ended(Address target, PeerConnection.End end, String reason) {
    lastAttemptFailed = end != PeerConnection.End.BROKEN;
    connection = null;
    // One lost packet is enough for an attempt to get no answer.
    isSecondTry = end == PeerConnection.End.UNANSWERED && !isSecondTry;
    if (end == PeerConnection.End.BROKEN || !target.equals(address)) {
      outbox.rewind();
    } else {
      if (!isSecondTry) {
        outbox.clear();
      }
      address = addresses.get((addresses.indexOf(target) + 1) % addresses.size());
    }
    if (loop.isShuttingDown()) {
      return;
    }
    if (!reason.isEmpty() && !reason.equals(lastFailures.put(target, reason))) {
      (end == PeerConnection.End.REFUSED ? LOG.atWarn() : LOG.atInfo())
          .log("No {} connection to {} at {}: {}", hello.channel(), hello.to(), target, reason);
    }
    resting = true;
    loop.schedule(
        () -> {
          resting = false;
          flush();
        },
        restMillisAfter(end),
        TimeUnit.MILLISECONDS);
  }

  private static long restMillisAfter(PeerConnection.End end) {
    return switch (end) {
      case BROKEN, UNANSWERED -> 0;
      case UNREACHABLE -> 50;
      case REFUSED -> 1000;
    };
  }

  private void onLoop(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException closed) {
      LOG.trace("The network is closed", closed);
    }
  }
}

package io.tidemark.gateway.wire;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.tidemark.gateway.session.PollInterval;
import io.tidemark.runtime.Linux;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads the sockets of one event loop's sessions through an epoll set of its own, into one buffer.
 * The loop can so leave a crowd's input in the sockets until the next round, and still hear of
 * confirmations. Netty goes on watching each socket for its end. It belongs to that loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Scheduled tasks report their own failures.
final class Poller implements EpollIoHandle {
  /** Enough for all sockets of a crowd: what waited in them would be hidden from admission. */
  private static final int MAX_EVENTS = 2048;

  private static final int BUFFER_BYTES = 16 << 10;
  private static final int EVENT_BYTES = Native.sizeofEpollEvent();
  private static final int DESCRIPTOR_OFFSET = Native.offsetofEpollData();
  private static final MethodHandle EPOLL_WAIT =
      requireNonNull(
          Linux.find(
              "epoll_wait",
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT)));

  /** What takes one socket's input. */
  interface Reader {
    /**
     * Takes bytes that are valid only during the call.
     *
     * @param more whether more may be waiting, which no later call would bring
     */
    void read(ByteBuf bytes, boolean more);

    Socket socket();

    /** Loads what a read will need into the CPU's cache. The result means nothing. */
    int touch();
  }

  private final IoEventLoop loop;
  private final PollInterval pace;
  private final FileDescriptor epoll = Native.newEpollCreate();
  private final MemorySegment events = Arena.ofAuto().allocate((long) MAX_EVENTS * EVENT_BYTES, 8);
  private final ByteBuffer memory = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final long address = Buffer.memoryAddress(memory);
  private final ByteBuf bytes = Unpooled.wrappedBuffer(memory);

  /** By descriptor. */
  private @Nullable Reader[] readers = new Reader[0];

  /** Keeps the compiler from dropping the loads of {@link Reader#touch}. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  private @Nullable IoRegistration registration;

  /** Whether input wakes the loop. Otherwise a timer does. */
  private boolean watching;

  Poller(IoEventLoop loop, PollInterval pace) {
    this.loop = loop;
    this.pace = pace;
    loop.register(this)
        .addListener(registered -> {
          registration = (IoRegistration) registered.getNow();
          watch(true);
        });
  }

  /** Starts to read a socket. It must be removed no later than in the task that closes it. */
  void add(Socket socket, Reader reader) throws IOException {
    int descriptor = socket.intValue();
    if (descriptor >= readers.length) {
      readers = Arrays.copyOf(readers, 2 * descriptor + 1);
    }
    Native.epollCtlAdd(epoll.intValue(), descriptor, Native.EPOLLIN | Native.EPOLLET);
    readers[descriptor] = reader;
  }

  void remove(Socket socket) throws IOException {
    readers[socket.intValue()] = null;
    if (socket.isOpen()) {
      Native.epollCtlDel(epoll.intValue(), socket.intValue());
    }
  }

  @Override
  public FileDescriptor fd() {
    return epoll;
  }

  @Override
  public void handle(IoRegistration ready, IoEvent event) {
    if (watching) {
      poll();
    }
  }

  @Override
  public void close() throws IOException {
    if (registration != null) {
      registration.cancel();
    }
    epoll.close();
  }

  private void poll() {
    if (!epoll.isOpen()) {
      return;
    }
    long nowNanos = System.nanoTime();
    long pauseNanos = pace.endOfRound(nowNanos) - nowNanos;
    int count = findReady();
    boolean paced = pauseNanos > 0 && count < MAX_EVENTS;
    watch(!paced);
    if (paced) {
      loop.schedule(this::poll, pauseNanos, TimeUnit.NANOSECONDS);
    }
    // Among thousands, each of these is a cache miss. In a loop of their own, the misses overlap.
    for (int i = 0; i < count; i++) {
      Reader reader = readers[descriptorAt(i)];
      touched += reader == null ? 0 : reader.touch();
    }
    for (int i = 0; i < count; i++) {
      read(descriptorAt(i));
    }
  }

  private int descriptorAt(int event) {
    return events.get(JAVA_INT_UNALIGNED, (long) event * EVENT_BYTES + DESCRIPTOR_OFFSET);
  }

  private void read(int descriptor) {
    Reader reader = readers[descriptor];
    if (reader == null) {
      return;
    }
    int length;
    try {
      length = reader.socket().recvAddress(address, 0, BUFFER_BYTES);
    } catch (IOException _) {
      // Netty hears of the broken socket too, and closes it.
      return;
    }
    if (length > 0) {
      reader.read(bytes.setIndex(0, length), length == BUFFER_BYTES);
    }
  }

  private int findReady() {
    try {
      return (int) EPOLL_WAIT.invokeExact(epoll.intValue(), events, MAX_EVENTS, 0);
    } catch (Throwable e) {
      throw new IllegalStateException("a system call failed", e);
    }
  }

  private void watch(boolean wanted) {
    if (wanted != watching && registration != null) {
      watching = wanted;
      // An epoll set has no errors. After NONE, Netty would never watch it again.
      registration.submit(wanted ? EpollIoOps.EPOLLIN : EpollIoOps.EPOLLERR);
    }
  }
}

package io.tidemark.testkit;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** A link to a port on loopback, which a test can cut or slow down. */
public final class TcpProxy implements AutoCloseable {
  private final ServerSocket listener;
  private final int targetPort;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private volatile boolean cut;
  private volatile long bitsPerSecond = Long.MAX_VALUE;
  private volatile Predicate<ByteBuffer> breaks = _ -> false;
  private long freeNanos = System.nanoTime();

  public TcpProxy(int targetPort) throws IOException {
    this(targetPort, InetAddress.getLoopbackAddress(), 0);
  }

  /** Listens at an address of the caller's choice, such as 127.0.0.2. */
  public TcpProxy(int targetPort, InetAddress host, int port) throws IOException {
    this.targetPort = targetPort;
    listener = new ServerSocket(port, 200, host);
    Thread.startVirtualThread(this::accept);
  }

  public String address() {
    return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
  }

  /** While the link is cut, connections stay open and carry nothing. */
  public void cut(boolean isCut) {
    cut = isCut;
  }

  /** Ends a connection in place of passing on some bytes, as they are read in either direction. */
  public void breakAt(Predicate<ByteBuffer> bytes) {
    breaks = bytes;
  }

  /** Limits all connections together. */
  public void limit(long newBitsPerSecond) {
    bitsPerSecond = newBitsPerSecond;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    cut = false;
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void accept() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> serve(client));
      }
    } catch (IOException closed) {
      // The proxy was closed.
    }
  }

  private void serve(Socket client) {
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
      sockets.add(client);
      Thread.startVirtualThread(() -> pass(server, client));
      pass(client, server);
    } catch (IOException refused) {
      // The client sees its connection end.
    } finally {
      sockets.remove(client);
    }
  }

  private void pass(Socket from, Socket to) {
    byte[] bytes = new byte[16 << 10];
    try (to) {
      to.setTcpNoDelay(true);
      InputStream in = from.getInputStream();
      for (int count = in.read(bytes); count >= 0; count = in.read(bytes)) {
        if (breaks.test(ByteBuffer.wrap(bytes, 0, count))) {
          return;
        }
        while (cut) {
          Thread.sleep(10);
        }
        TimeUnit.NANOSECONDS.sleep(waitNanos(count));
        to.getOutputStream().write(bytes, 0, count);
      }
    } catch (IOException | InterruptedException ended) {
      // Closing the other side ends the opposite direction too.
    }
  }

  private synchronized long waitNanos(int bytes) {
    long now = System.nanoTime();
    freeNanos = Math.max(freeNanos, now) + 8_000_000_000L * bytes / bitsPerSecond;
    return freeNanos - now;
  }
}

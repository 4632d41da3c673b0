package io.tidemark.connectors.postgres;

import io.tidemark.plan.catalog.Relation;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import jdk.net.ExtendedSocketOptions;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.core.VisibleBufferedInputStream;

/**
 * Passes the server's messages on to the driver, and of a row that is too long only the beginning.
 * The driver allocates whatever a message announces, up to 1 GB, which would end node after node.
 * It has no setting for that, and no public way to what it has decrypted.
 */
final class Wire extends InputStream {
  /** While long rows keep coming, the heap holds up to twenty times the size of one. */
  static final long LONGEST_ROW_BYTES = Runtime.getRuntime().maxMemory() / 64;

  /** What is left of a change in the stream: its kind and its table. */
  static final int CUT_CHANGE_BYTES = 1 + Integer.BYTES;

  /** The stream puts a letter, two positions and a time before each change. */
  private static final int CUT_BYTES = 1 + 3 * Long.BYTES + CUT_CHANGE_BYTES;

  private static final int BUFFER_BYTES = 8192;
  private static final int UNANSWERED_PROBES = 3;

  private final VisibleBufferedInputStream in;
  private final ByteBuffer header = ByteBuffer.allocate(1 + Integer.BYTES).limit(0);

  /** How much of the present message is still to be passed on, and how much lies after that. */
  private int left;

  private int surplus;

  private Wire(VisibleBufferedInputStream in) {
    this.in = in;
    in.setTimeoutRequested(true);
  }

  /**
   * Takes a connection that is between two messages. A copy has no timeout, so it also has the
   * kernel find out within a minute that the host, or a firewall, has forgotten the connection.
   */
  static void guard(Connection connection) throws SQLException {
    try {
      Object executor = connection.unwrap(BaseConnection.class).getQueryExecutor();
      PGStream stream = (PGStream) field(QueryExecutorBase.class, "pgStream").get(executor);
      Field input = field(PGStream.class, "pgInput");
      Wire wire = new Wire((VisibleBufferedInputStream) input.get(stream));
      input.set(stream, new VisibleBufferedInputStream(wire, BUFFER_BYTES));
      stream.setNetworkTimeout(stream.getNetworkTimeout());
      Socket socket = stream.getSocket();
      int seconds = (int) PostgresSource.PATIENCE.toSeconds();
      socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, seconds);
      socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, seconds);
      socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, UNANSWERED_PROBES);
    } catch (IOException e) {
      throw new SQLException(e.getMessage(), e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of the driver keeps its stream elsewhere", e);
    }
  }

  private static Field field(Class<?> owner, String name) throws NoSuchFieldException {
    Field field = owner.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  static void requireWhole(boolean isWhole, Relation table) {
    if (!isWhole) {
      throw Queries.refusal(
          "PostgreSQL has sent a row of table \"%s\" with over %d MiB; shorten it there first, or give the nodes more --memory"
              .formatted(table.name(), LONGEST_ROW_BYTES >> 20));
    }
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (!header.hasRemaining() && left == 0 && !beginMessage()) {
      return -1;
    }
    if (header.hasRemaining()) {
      int count = Math.min(length, header.remaining());
      header.get(into, offset, count);
      return count;
    }
    int count = in.read(into, offset, Math.min(length, left));
    left -= Math.max(0, count);
    if (left == 0) {
      in.skipNBytes(surplus);
    }
    return count;
  }

  /**
   * A timeout in here loses nothing. The driver provokes those to see whether a message has come.
   */
  private boolean beginMessage() throws IOException {
    if (!in.ensureBytes(header.capacity())) {
      return false;
    }
    header.clear();
    var _ = in.read(header.array(), 0, header.capacity());
    int length = header.getInt(1) - Integer.BYTES;
    left = header.get(0) == 'd' && length > LONGEST_ROW_BYTES ? CUT_BYTES : length;
    surplus = length - left;
    header.putInt(1, Integer.BYTES + left);
    return true;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int available() throws IOException {
    return header.hasRemaining() ? header.remaining() : in.available();
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}

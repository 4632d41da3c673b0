package io.tidemark.connectors.kafka.client;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.apache.kafka.clients.HostResolver;

/** Looks host names up in the background, because a slow name server must not stall a reader. */
public final class Addresses implements HostResolver {
  private final Executor background;
  private final Map<String, InetAddress[]> found = new ConcurrentHashMap<>();
  private final Set<String> pending = ConcurrentHashMap.newKeySet();

  public Addresses(Executor background) {
    this.background = background;
  }

  /** Answers from the last look-up and starts another. Until one succeeds the host is unknown. */
  @Override
  public InetAddress[] resolve(String host) throws UnknownHostException {
    try {
      return new InetAddress[] {InetAddress.ofLiteral(host)};
    } catch (IllegalArgumentException _) {
      if (pending.add(host)) {
        background.execute(() -> lookUp(host));
      }
      InetAddress[] addresses = found.get(host);
      if (addresses == null) {
        throw new UnknownHostException(host);
      }
      return addresses;
    }
  }

  private void lookUp(String host) {
    try {
      found.put(host, InetAddress.getAllByName(host));
    } catch (UnknownHostException _) {
      // Earlier addresses stay in use: the name server may be down while the broker is up.
    } finally {
      pending.remove(host);
    }
  }
}

package io.tidemark.runtime.net;

import java.net.InetSocketAddress;

/** A host, by name or number, and a port. */
public record Address(String host, int port) {
  public Address {
    if (host.isBlank() || port < 0 || port > 65_535) {
      throw notAnAddress(host + ":" + port);
    }
  }

  /** Reads {@code host:port}. An IPv6 host goes in brackets. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    String port = text.substring(colon + 1);
    if (colon < 0 || !port.matches("[0-9]{1,5}")) {
      throw notAnAddress(text);
    }
    return new Address(text.substring(0, colon), Integer.parseInt(port));
  }

  /** Looks the host up, which may block. */
  InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }

  private static IllegalArgumentException notAnAddress(String text) {
    return new IllegalArgumentException("\"" + text + "\" is not an address of the form host:port");
  }
}

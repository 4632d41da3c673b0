package io.tidemark.server.cli;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** An address as operators write it. A bare port means loopback. */
record HostAndPort(String host, int port) {
  boolean isLoopback() {
    InetAddress address = resolve().getAddress();
    return address != null && address.isLoopbackAddress();
  }

  InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }

  static final class Converter implements ITypeConverter<HostAndPort> {
    @Override
    public HostAndPort convert(String text) {
      URI uri = URI.create("//" + (text.contains(":") ? text : "127.0.0.1:" + text));
      if (uri.getHost() == null || uri.getPort() < 1 || uri.getPort() > 65535) {
        throw new TypeConversionException("'" + text + "' is not [HOST:]PORT");
      }
      return new HostAndPort(uri.getHost(), uri.getPort());
    }
  }
}

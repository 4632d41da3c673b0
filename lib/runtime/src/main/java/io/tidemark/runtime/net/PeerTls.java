package io.tidemark.runtime.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/**
 * Encrypts connections between nodes. Each side must show a trusted certificate. That proves it a
 * member of the cluster, whatever its address, so host names are not compared.
 */
public final class PeerTls {
  private static final String PROTOCOL = "TLSv1.3";

  private final SslContext connecting;
  private final SslContext accepting;

  /** Reads files in PEM format. */
  public PeerTls(Path certificate, Path key, Path trusted) throws SSLException {
    connecting =
        SslContextBuilder.forClient()
            .keyManager(certificate.toFile(), key.toFile())
            .trustManager(trusted.toFile())
            .endpointIdentificationAlgorithm(null)
            .protocols(PROTOCOL)
            .build();
    accepting =
        SslContextBuilder.forServer(certificate.toFile(), key.toFile())
            .trustManager(trusted.toFile())
            .clientAuth(ClientAuth.REQUIRE)
            .protocols(PROTOCOL)
            .build();
  }

  SslHandler connect(ByteBufAllocator allocator) {
    return connecting.newHandler(allocator);
  }

  SslHandler accept(ByteBufAllocator allocator) {
    return accepting.newHandler(allocator);
  }
}

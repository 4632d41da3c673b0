package io.tidemark.gateway.auth;

import com.ongres.scram.common.util.TlsServerEndpoint;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.tidemark.plan.rights.Password;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;

/**
 * What a gateway needs to encrypt connections and ask for passwords.
 *
 * @param channelBinding the hash of its certificate, by which a client rules out a man in the
 *     middle
 */
public record Security(
    SslContext tls,
    byte[] channelBinding,
    Password builtInPassword,
    WrongPasswords wrongPasswords) {
  public static Security of(PrivateKey key, X509Certificate[] chain, Password builtInPassword)
      throws SSLException, GeneralSecurityException {
    return new Security(
        SslContextBuilder.forServer(key, chain).protocols("TLSv1.3", "TLSv1.2").build(),
        TlsServerEndpoint.getChannelBindingHash(chain[0]),
        builtInPassword,
        new WrongPasswords(System::nanoTime));
  }
}

package io.raceproof.collector.io;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;

/**
 * TLS on the data port. Netty uses BoringSSL where its library loads, and the JDK elsewhere. The
 * JDK's AES-GCM is slow until C2 has compiled it: see journal/scale.md. Thread-safe.
 */
public record DataTls(SslContext server, SslContext client) {
  public static DataTls create(KeyManagerFactory keys, TrustManagerFactory trust)
      throws SSLException {
    return new DataTls(SslContextBuilder.forServer(keys).build(), createClientContext(trust));
  }

  /** Returns a context that verifies the server's certificate and host name. */
  public static SslContext createClientContext(TrustManagerFactory trust) throws SSLException {
    return SslContextBuilder.forClient()
        .trustManager(trust)
        .endpointIdentificationAlgorithm("HTTPS")
        .build();
  }

  public static SslHandler createClientHandler(
      SslContext context, Channel channel, InetSocketAddress address) {
    return context.newHandler(channel.alloc(), address.getHostString(), address.getPort());
  }
}

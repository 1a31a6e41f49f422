package io.raceproof.sandbox.router;

import io.raceproof.protocol.event.Protocol;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Set;

/** Recognizes a client's protocol from the first bytes that it sends. */
final class ProtocolDetector {
  private static final int PREFIX_LENGTH = 8;
  private static final int TLS_HANDSHAKE_RECORD = 0x16;

  /** A MySQL client sends nothing before the server's greeting, so only its port identifies it. */
  private static final int MYSQL_PORT = 3306;

  /** The codes of PostgreSQL's StartupMessage (3.0 and 3.2), SSLRequest and GSSENCRequest. */
  private static final Set<Integer> POSTGRESQL_CODES = Set.of(196608, 196610, 80877103, 80877104);

  private ProtocolDetector() {}

  static byte[] readPrefix(Socket socket, int destinationPort) throws IOException {
    byte[] prefix = new byte[destinationPort == MYSQL_PORT ? 0 : PREFIX_LENGTH];
    new DataInputStream(socket.getInputStream()).readFully(prefix);
    return prefix;
  }

  static boolean isTlsHandshake(byte[] prefix) {
    return prefix.length > 0 && prefix[0] == TLS_HANDSHAKE_RECORD;
  }

  static Protocol detectProtocol(byte[] prefix) {
    if (prefix.length == 0 || POSTGRESQL_CODES.contains(ByteBuffer.wrap(prefix).getInt(4))) {
      return Protocol.SQL;
    }
    String text = new String(prefix, StandardCharsets.ISO_8859_1);
    if (text.startsWith("*")) {
      return Protocol.REDIS;
    }
    if (text.startsWith("AMQP")) {
      return Protocol.RABBITMQ;
    }
    if (text.startsWith("PRI * ")) {
      return Protocol.GRPC;
    }
    return prefix[0] == 0 ? Protocol.KAFKA : Protocol.HTTP;
  }
}

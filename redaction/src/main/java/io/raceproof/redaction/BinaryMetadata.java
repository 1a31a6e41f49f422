package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.format.Base64Format;
import io.raceproof.payload.protobuf.GrpcMapping;
import io.raceproof.payload.protobuf.MessageSchema;
import io.raceproof.payload.protobuf.SchemaResolver;
import io.raceproof.payload.protobuf.WireField;
import io.raceproof.protocol.codec.Bytes;
import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Redacts gRPC's binary metadata, whose header value is Base64. */
final class BinaryMetadata {
  static final String NAME_SUFFIX = "-bin";

  private static final MessageSchema STATUS =
      MessageSchema.parse("1 status i0,2 message s0,3 details m1*;1 type_url s0,2 value y0");
  private static final MessageSchema ERROR_INFO =
      MessageSchema.parse("1 reason s0,2 domain s0,3 metadata p1*;1 key s0,2 value s0");

  private BinaryMetadata() {}

  /** {@code header} is a lower-case name that ends in {@link #NAME_SUFFIX}. */
  static String redactValue(
      String header, String value, SchemaResolver resolver, Redactor redactor) {
    String name = header.substring(0, header.length() - NAME_SUFFIX.length());
    if (redactor.isSecretField(header) && !redactor.isSecretField(name)) {
      return redactor.redactTextHeader(header, value);
    }
    byte[] text = value.getBytes(ISO_8859_1);
    byte[] content = Base64Format.decodeText(text, 0, text.length);
    boolean named = HeaderName.of(name).credential() || redactor.coversValue(name, text);
    // The first word of a decoded authorization would be kept as its scheme.
    if (content == null || name.endsWith("authorization") || (named && !isText(content))) {
      // A token replaces only letters and digits, so it would keep most bytes of a binary key.
      return redactor.redactTextHeader(name, value);
    }
    byte[] redacted =
        name.endsWith("grpc-status-details")
            ? Objects.requireNonNullElse(
                redactor.redactMessage(STATUS, type -> findDetailSchema(type, resolver), content),
                new byte[0])
            : redactContent(name, content, resolver, redactor);
    // Outside gRPC, the value may only resemble Base64.
    return Arrays.equals(redacted, content)
        ? redactor.redactTextHeader(name, value)
        : Base64.getEncoder().withoutPadding().encodeToString(redacted);
  }

  /** By gRPC's convention, the key of a message is the full name of its type, in lower case. */
  private static byte[] redactContent(
      String name, byte[] content, SchemaResolver resolver, Redactor redactor) {
    String typeName =
        name.startsWith(GrpcMapping.TRAILER_PREFIX)
            ? name.substring(GrpcMapping.TRAILER_PREFIX.length())
            : name;

    MessageSchema schema =
        typeName.equals("google.rpc.errorinfo") ? ERROR_INFO : findDetailSchema(typeName, resolver);
    if (WireField.parseMessage(Bytes.wrap(content)) == null
        || (schema == null && !typeName.contains("."))) {
      return redactor.redactBinaryHeader(name, content);
    }
    return schema == null
        ? redactor.redactUnknownMessage(content)
        : Objects.requireNonNullElse(
            redactor.redactMessage(schema, resolver, content), new byte[0]);
  }

  private static boolean isText(byte[] content) {
    return !Ascii.isBinary(content, 0, content.length)
        && Arrays.equals(content, new String(content, UTF_8).getBytes(UTF_8));
  }

  /** Among the standard details, only the map of {@code ErrorInfo} can name a secret. */
  private static @Nullable MessageSchema findDetailSchema(
      String typeName, SchemaResolver resolver) {
    if (typeName.startsWith("google.rpc.")) {
      return typeName.equals("google.rpc.ErrorInfo") ? ERROR_INFO : MessageSchema.UNKNOWN;
    }
    return resolver.findSchema(typeName);
  }
}

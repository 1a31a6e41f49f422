package io.raceproof.agent.hook.grpc;

import io.grpc.InternalMetadata;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.raceproof.agent.http.HeaderCapture;
import io.raceproof.agent.http.RequestHead;
import io.raceproof.payload.protobuf.GrpcMapping;
import io.raceproof.payload.protobuf.MessageSchema;
import io.raceproof.protocol.clock.CausalContext;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Converts metadata and statuses to the headers of {@link GrpcMapping}. */
final class MetadataCapture {
  private MetadataCapture() {}

  static Metadata.Key<String> createKey(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }

  /** Replaces any value that the application has copied from another call. */
  static void setHeader(Metadata metadata, String name, @Nullable String value) {
    Metadata.Key<String> key = createKey(name);
    metadata.discardAll(key);
    if (value != null) {
      metadata.put(key, value);
    }
  }

  static List<String> listValues(Metadata metadata, String name) {
    Iterable<String> values = metadata.getAll(createKey(name));
    return values == null ? List.of() : StreamSupport.stream(values.spliterator(), false).toList();
  }

  static RequestHead describeRequest(
      String target, MethodDescriptor<?, ?> method, Metadata headers) {
    HeaderCapture capture = new HeaderCapture();
    addHeaders(capture, headers);
    capture.add(
        GrpcMapping.SCHEMA_HEADER, MessageType.getSchemaHeader(method.getRequestMarshaller()));
    return new RequestHead(target, "POST", "/" + method.getFullMethodName(), capture);
  }

  static void addHeaders(HeaderCapture capture, Metadata headers) {
    addMetadata(capture, "", headers);
  }

  static void addTrailers(HeaderCapture capture, Status status, Metadata trailers) {
    capture.add(GrpcMapping.STATUS_HEADER, Integer.toString(status.getCode().value()));
    String description = status.getDescription();
    if (description != null) {
      capture.add(GrpcMapping.MESSAGE_HEADER, encodeDescription(description));
    }
    addMetadata(capture, GrpcMapping.TRAILER_PREFIX, trailers);
  }

  private static @Nullable MessageSchema findDetailSchema(String typeName) {
    try {
      return LoadedTypes.findSchema(typeName);
    } catch (NoClassDefFoundError liteRuntime) {
      return MessageSchema.UNKNOWN;
    }
  }

  private static void addMetadata(HeaderCapture capture, String prefix, Metadata metadata) {
    capture.setDetailResolver(MetadataCapture::findDetailSchema);
    byte[][] namesAndValues = InternalMetadata.serialize(metadata);
    for (int index = 0; namesAndValues != null && index < namesAndValues.length; index += 2) {
      String name = new String(namesAndValues[index], StandardCharsets.ISO_8859_1);
      byte[] value = namesAndValues[index + 1];
      if (!GrpcMapping.isTransportHeader(name)) {
        capture.add(
            name.equals(CausalContext.HEADER_NAME) ? name : prefix + name,
            name.endsWith(Metadata.BINARY_HEADER_SUFFIX)
                ? Base64.getEncoder().withoutPadding().encodeToString(value)
                : new String(value, StandardCharsets.ISO_8859_1));
      }
    }
  }

  private static String encodeDescription(String description) {
    StringBuilder encoded = new StringBuilder();
    for (byte unit : description.getBytes(StandardCharsets.UTF_8)) {
      if (unit >= ' ' && unit < '~' && unit != '%') {
        encoded.append((char) unit);
      } else {
        encoded.append('%').append(HexFormat.of().toHexDigits(unit));
      }
    }
    return encoded.toString();
  }
}

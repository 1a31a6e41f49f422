package io.raceproof.agent.hook.grpc;

import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.http.BodyCapture;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.payload.protobuf.MessageSchema;
import io.raceproof.payload.protobuf.SchemaResolver;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Captures the messages of one marshaller. Immutable. */
final class MessageType {
  private static final int MAX_SCHEMA_LENGTH = 1024;
  private static final WeakIdentityMap<Marshaller<?>, MessageType> TYPES = new WeakIdentityMap<>();

  private final MessageSchema schema;
  private final SchemaResolver resolver;
  private final String schemaHeader;

  private MessageType(Marshaller<?> marshaller) {
    schema = readSchema(marshaller);
    resolver =
        marshaller instanceof PrototypeMarshaller<?> typed && !schema.types().isEmpty()
            ? ImportedTypes.createResolver(typed.getMessagePrototype())
            : SchemaResolver.NONE;
    schemaHeader = schema.format(MAX_SCHEMA_LENGTH);
  }

  /** Returns the value of {@link GrpcMapping#SCHEMA_HEADER}. */
  static String getSchemaHeader(Marshaller<?> marshaller) {
    return TYPES.computeIfAbsent(marshaller, MessageType::new).schemaHeader;
  }

  /** Serializes {@code message} a second time, unless that might consume it. */
  static <T> void captureMessage(Marshaller<T> marshaller, T message, BodyCapture body) {
    if (!(marshaller instanceof PrototypeMarshaller
        || message instanceof String
        || message instanceof byte[])) {
      AgentRuntime.getBackend()
          .countUnwatched(GrpcAdvice.LIBRARY, "message of " + message.getClass().getName());
      discardMessage(body);
      return;
    }
    MessageType type = TYPES.computeIfAbsent(marshaller, MessageType::new);
    body.setRedaction(
        (content, redactor) ->
            redactor.redactMessage(type.schema, type::findPackedSchema, content));
    if (message instanceof String text && text.length() > BodyCapture.MAX_BYTES) {
      discardMessage(body);
      return;
    }
    try (InputStream stream = marshaller.stream(message)) {
      // The first read of a Protocol Buffers stream serializes the whole message.
      if (stream.available() > BodyCapture.MAX_BYTES) {
        discardMessage(body);
        return;
      }
      // Given room for all of it, such a stream serializes without an array of its own.
      byte[] content = new byte[stream.available()];
      body.append(content, 0, stream.readNBytes(content, 0, content.length));
      int nextByte = stream.read();
      if (nextByte >= 0) {
        body.append(new byte[] {(byte) nextByte}, 0, 1);
        byte[] rest = stream.readNBytes(BodyCapture.MAX_BYTES);
        body.append(rest, 0, rest.length);
      }
      body.markEnd();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private @Nullable MessageSchema findPackedSchema(String typeName) {
    MessageSchema packed = resolver.findSchema(typeName);
    if (packed == null) {
      // The type's name is a client's input, so the description omits it.
      AgentRuntime.getBackend()
          .countUnwatched(GrpcAdvice.LIBRARY, "ids in a google.protobuf.Any of an unknown type");
    }
    return packed;
  }

  private static void discardMessage(BodyCapture body) {
    body.setRedaction((content, redactor) -> null);
    body.discardContent();
  }

  private static MessageSchema readSchema(Marshaller<?> marshaller) {
    try {
      return marshaller instanceof PrototypeMarshaller<?> typed
          ? DescriptorReader.readSchema(typed.getMessagePrototype())
          : MessageSchema.UNKNOWN;
    } catch (NoClassDefFoundError liteRuntime) {
      return MessageSchema.UNKNOWN;
    }
  }
}

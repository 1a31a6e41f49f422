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
      body.setRedaction((content, redactor) -> null);
      return;
    }
    MessageType type = TYPES.computeIfAbsent(marshaller, MessageType::new);
    body.setRedaction(
        (content, redactor) -> redactor.redactMessage(type.schema, type.resolver, content));
    try (InputStream stream = marshaller.stream(message)) {
      byte[] content = stream.readAllBytes();
      body.append(content, 0, content.length);
      body.markEnd();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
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

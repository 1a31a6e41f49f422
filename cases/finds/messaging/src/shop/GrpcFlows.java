package shop;

import static com.google.protobuf.DescriptorProtos.FieldDescriptorProto.Type.*;
import static shop.ShopService.*;

import com.google.protobuf.*;
import com.google.protobuf.DescriptorProtos.*;
import com.google.protobuf.Descriptors.*;
import io.grpc.*;
import io.grpc.MethodDescriptor;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.*;
import java.net.InetSocketAddress;
import java.util.*;
import redis.clients.jedis.Jedis;

/** The messages are dynamic, so that the cases need no protoc. */
public class GrpcFlows {
  static FieldDescriptorProto.Builder createField(
      String name, int number, FieldDescriptorProto.Type type) {
    return FieldDescriptorProto.newBuilder().setName(name).setNumber(number).setType(type);
  }

  /** A newer schema also has the field `password`. */
  static Descriptor createSchema(boolean newer) {
    DescriptorProto.Builder entry =
        DescriptorProto.newBuilder()
            .setName("Entry")
            .addField(createField("wallet", 1, TYPE_STRING))
            .addField(createField("amount", 2, TYPE_INT64))
            .addField(
                createField("secret", 3, TYPE_MESSAGE).setTypeName(".google.protobuf.StringValue"))
            .addField(createField("private_key", 4, TYPE_BYTES))
            .addField(
                createField("api_keys", 5, TYPE_STRING)
                    .setLabel(FieldDescriptorProto.Label.LABEL_REPEATED))
            .addField(
                createField("attributes", 6, TYPE_MESSAGE).setTypeName(".google.protobuf.Struct"))
            .addField(createField("type", 7, TYPE_ENUM).setTypeName(".shop.Kind"))
            .addField(createField("value", 9, TYPE_STRING))
            .addField(createField("name", 8, TYPE_STRING))
            .addField(createField("access_token", 10, TYPE_STRING))
            .addField(createField("pwd", 11, TYPE_MESSAGE).setTypeName(".shop.Entry"));
    if (newer) entry.addField(createField("password", 20, TYPE_STRING));
    FileDescriptorProto file =
        FileDescriptorProto.newBuilder()
            .setName("shop.proto")
            .setPackage("shop")
            .setSyntax("proto3")
            .addDependency("google/protobuf/wrappers.proto")
            .addDependency("google/protobuf/struct.proto")
            .addMessageType(entry)
            .addEnumType(
                EnumDescriptorProto.newBuilder()
                    .setName("Kind")
                    .addValue(
                        EnumValueDescriptorProto.newBuilder().setName("PASSWORD").setNumber(0))
                    .addValue(
                        EnumValueDescriptorProto.newBuilder().setName("API_KEY").setNumber(1)))
            .build();
    try {
      return FileDescriptor.buildFrom(
              file,
              new FileDescriptor[] {WrappersProto.getDescriptor(), StructProto.getDescriptor()})
          .findMessageTypeByName("Entry");
    } catch (DescriptorValidationException e) {
      throw new IllegalStateException(e);
    }
  }

  static final Descriptor SCHEMA = createSchema(Boolean.getBoolean("shop.newer"));

  static MethodDescriptor<DynamicMessage, DynamicMessage> createMethod(
      String name, MethodDescriptor.MethodType type) {
    MethodDescriptor.Marshaller<DynamicMessage> marshaller =
        ProtoUtils.marshaller(DynamicMessage.getDefaultInstance(SCHEMA));
    return MethodDescriptor.newBuilder(marshaller, marshaller)
        .setType(type)
        .setFullMethodName("shop.Ledger/" + name)
        .build();
  }

  static final MethodDescriptor<DynamicMessage, DynamicMessage> APPLY =
      createMethod("Apply", MethodDescriptor.MethodType.UNARY);
  static final MethodDescriptor<DynamicMessage, DynamicMessage> NOTIFY =
      createMethod("Notify", MethodDescriptor.MethodType.BIDI_STREAMING);

  static DynamicMessage createEntry(Object... pairs) {
    DynamicMessage.Builder builder = DynamicMessage.newBuilder(SCHEMA);
    for (int index = 0; index < pairs.length; index += 2)
      builder.setField(SCHEMA.findFieldByName((String) pairs[index]), pairs[index + 1]);
    return builder.build();
  }

  static String getText(DynamicMessage entry, String name) {
    return (String) entry.getField(SCHEMA.findFieldByName(name));
  }

  static long getAmount(DynamicMessage entry) {
    return (Long) entry.getField(SCHEMA.findFieldByName("amount"));
  }

  static StreamObserver<DynamicMessage> createObserver(
      java.util.function.Consumer<DynamicMessage> handler) {
    return new StreamObserver<>() {
      public void onNext(DynamicMessage entry) {
        handler.accept(entry);
      }

      public void onError(Throwable failure) {}

      public void onCompleted() {}
    };
  }

  public abstract static class Server {
    abstract DynamicMessage applyEntry(DynamicMessage entry);

    void serveForever() throws Exception {
      NettyServerBuilder.forAddress(
              new InetSocketAddress("127.0.0.1", Integer.getInteger("shop.port")))
          .addService(
              ServerServiceDefinition.builder("shop.Ledger")
                  .addMethod(
                      APPLY,
                      ServerCalls.asyncUnaryCall(
                          (entry, reply) -> {
                            try {
                              reply.onNext(applyEntry(entry));
                              reply.onCompleted();
                            } catch (StatusRuntimeException refusal) {
                              reply.onError(refusal);
                            }
                          }))
                  .addMethod(
                      NOTIFY,
                      ServerCalls.asyncBidiStreamingCall(reply -> createObserver(this::applyEntry)))
                  .build())
          .build()
          .start()
          .awaitTermination();
    }
  }

  static ManagedChannelBuilder<?> buildChannel() {
    return ManagedChannelBuilder.forAddress("127.0.0.1", Integer.getInteger("shop.callee"))
        .usePlaintext();
  }

  static DynamicMessage callLedger(Channel channel, DynamicMessage entry) {
    return ClientCalls.blockingUnaryCall(channel, APPLY, CallOptions.DEFAULT, entry);
  }

  public static class GuardedLedger extends Server {
    DynamicMessage applyEntry(DynamicMessage entry) {
      if (!tryAdd(getText(entry, "wallet"), getAmount(entry), 300))
        throw Status.ABORTED.asRuntimeException();
      return createEntry();
    }
  }

  public static class UnguardedLedger extends Server {
    DynamicMessage applyEntry(DynamicMessage entry) {
      addUnguarded(getText(entry, "wallet"), getAmount(entry), 400);
      return createEntry();
    }
  }

  /** The first attempt of each call meets an instance that sheds load. */
  public static class SheddingLedger extends Server {
    DynamicMessage applyEntry(DynamicMessage entry) {
      try (Jedis redis = POOL.getResource()) {
        if (redis.setnx(formatKey("warm", getText(entry, "wallet") + "-" + getAmount(entry)), "yes")
            == 1) throw Status.UNAVAILABLE.asRuntimeException();
      }
      addUnguarded(getText(entry, "wallet"), getAmount(entry), 400);
      return createEntry();
    }
  }

  /** The channel's policy retries ABORTED. In the control, the application does. */
  public static class RetryingCaller {
    final Channel channel =
        CONTROL
            ? buildChannel().build()
            : buildChannel()
                .enableRetry()
                .defaultServiceConfig(
                    Map.of(
                        "methodConfig",
                        List.of(
                            Map.of(
                                "name", List.of(Map.of("service", "shop.Ledger")),
                                "retryPolicy",
                                    Map.of(
                                        "maxAttempts",
                                        5.0,
                                        "initialBackoff",
                                        "0.01s",
                                        "maxBackoff",
                                        "0.05s",
                                        "backoffMultiplier",
                                        2.0,
                                        "retryableStatusCodes",
                                        List.of("ABORTED", "UNAVAILABLE"))))))
                .build();

    public String deposit(String id, long amount) {
      for (int attempt = 1; ; attempt++) {
        try {
          callLedger(channel, createEntry("wallet", id, "amount", amount));
          return "deposited";
        } catch (StatusRuntimeException failure) {
          if (!CONTROL || attempt == 5) throw failure;
        }
      }
    }
  }

  /** An unawaited call and its caller both update the wallet. */
  public static class FutureCaller {
    final Channel channel = buildChannel().build();

    public String publish(String id, long amount) throws Exception {
      var reply =
          ClientCalls.futureUnaryCall(
              channel.newCall(APPLY, CallOptions.DEFAULT), createEntry("wallet", id, "amount", 7L));
      addUnguarded(id, amount, 700);
      reply.get();
      return "deposited";
    }
  }

  public static class RepairingLedger extends Server {
    DynamicMessage applyEntry(DynamicMessage entry) {
      setValue("total", getText(entry, "wallet"), getNumber("wallet", getText(entry, "wallet")));
      return createEntry();
    }
  }

  /**
   * Correct: announces each change on a stream that it opened at start-up, and the callee
   * recomputes the total.
   */
  public static class StreamingCaller {
    final Channel channel = buildChannel().build();
    final StreamObserver<DynamicMessage> stream =
        CONTROL
            ? null
            : ClientCalls.asyncBidiStreamingCall(
                channel.newCall(NOTIFY, CallOptions.DEFAULT.withWaitForReady()),
                createObserver(entry -> {}));

    public String deposit(String id, long amount) {
      long balance;
      try (Jedis redis = POOL.getResource()) {
        balance = redis.incrBy(formatKey("wallet", id), amount);
      }
      sleepFor(amount * 10);
      setValue("total", id, balance);
      if (CONTROL) callLedger(channel, createEntry("wallet", id));
      else
        synchronized (this) {
          stream.onNext(createEntry("wallet", id));
        }
      return "deposited";
    }

    public String read(String id, long amount) {
      return getValue("total", id);
    }
  }

  public static class EchoLedger extends Server {
    DynamicMessage applyEntry(DynamicMessage entry) {
      String sample = getText(entry, "wallet");
      Metadata trailers = new Metadata();
      switch (sample) {
        case "description" ->
            throw Status.UNAUTHENTICATED
                .withDescription("unknown token " + getText(entry, "access_token"))
                .asRuntimeException();
        case "nameddescription" ->
            throw Status.INVALID_ARGUMENT
                .withDescription("bad request: password: \"" + deriveSecret(sample) + "\"\n")
                .asRuntimeException();
        case "trailer" -> {
          trailers.put(
              Metadata.Key.of("api-key-bin", Metadata.BINARY_BYTE_MARSHALLER),
              deriveSecret(sample).getBytes());
          throw Status.ABORTED.asRuntimeException(trailers);
        }
        case "prototrailer" -> {
          trailers.put(
              ProtoUtils.keyForProto(createEntry()),
              createEntry("access_token", deriveSecret(sample)));
          throw Status.ABORTED.asRuntimeException(trailers);
        }
        default -> {
          return createEntry();
        }
      }
    }
  }

  public static class SecretCaller {
    final Channel channel = buildChannel().build();

    public String send(String id, long amount) {
      String secret = deriveSecret(id);
      Metadata headers = new Metadata();
      DynamicMessage entry =
          switch (id) {
            case "marker" -> createEntry("name", secret);
            case "named", "description" -> createEntry("access_token", secret);
            case "newerfield" -> createEntry("password", secret);
            case "wrapper" -> createEntry("secret", StringValue.of(secret));
            case "nested" -> createEntry("pwd", createEntry("value", secret));
            case "bytes" -> createEntry("private_key", ByteString.copyFromUtf8(secret));
            case "repeated" -> createEntry("api_keys", List.of(secret));
            case "struct" ->
                createEntry(
                    "attributes",
                    Struct.newBuilder()
                        .putFields("password", Value.newBuilder().setStringValue(secret).build())
                        .build());
            case "enum" ->
                createEntry(
                    "type",
                    SCHEMA.getFile().findEnumTypeByName("Kind").findValueByNumber(1),
                    "value",
                    secret);
            case "defaultenum" -> createEntry("value", secret);
            case "sibling" -> createEntry("name", "password", "value", secret);
            case "json" -> createEntry("value", "{\"password\":\"" + secret + "\"}");
            case "binaryheader" -> {
              headers.put(
                  Metadata.Key.of("api-key-bin", Metadata.BINARY_BYTE_MARSHALLER),
                  secret.getBytes());
              yield createEntry();
            }
            case "protoheader" -> {
              headers.put(
                  ProtoUtils.keyForProto(createEntry()), createEntry("access_token", secret));
              yield createEntry();
            }
            case "baggage" -> {
              headers.put(
                  Metadata.Key.of("baggage", Metadata.ASCII_STRING_MARSHALLER),
                  "tenant=7,api_key=" + secret);
              yield createEntry();
            }
            default -> createEntry();
          };
      try {
        callLedger(
            ClientInterceptors.intercept(
                channel, MetadataUtils.newAttachHeadersInterceptor(headers)),
            entry.toBuilder().setField(SCHEMA.findFieldByName("wallet"), id).build());
      } catch (StatusRuntimeException refusal) {
        return refusal.getStatus().getCode().name();
      }
      return "sent";
    }
  }
}

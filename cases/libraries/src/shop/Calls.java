package shop;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.*;
import com.google.protobuf.DescriptorProtos.*;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto.*;
import io.grpc.*;
import io.grpc.netty.shaded.io.grpc.netty.*;
import io.grpc.protobuf.*;
import io.grpc.stub.*;
import java.net.InetSocketAddress;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * gRPC and RabbitMQ operations that carry one secret each. The secret is reversed in the request,
 * so that the request does not record it.
 */
public class Calls {
  static Descriptors.FileDescriptor file;
  static Descriptors.Descriptor type;
  static MethodDescriptor<DynamicMessage, DynamicMessage> method;
  static ManagedChannel channel;
  static volatile RuntimeException failure;

  static FieldDescriptorProto.Builder createField(String name, int number) {
    return FieldDescriptorProto.newBuilder()
        .setName(name)
        .setNumber(number)
        .setType(FieldDescriptorProto.Type.TYPE_STRING)
        .setLabel(Label.LABEL_OPTIONAL);
  }

  static FieldDescriptorProto.Builder createField(String name, int number, String typeName) {
    return createField(name, number)
        .setType(FieldDescriptorProto.Type.TYPE_MESSAGE)
        .setTypeName(typeName);
  }

  static void startServer() throws Exception {
    file =
        Descriptors.FileDescriptor.buildFrom(
            FileDescriptorProto.newBuilder()
                .setName("a.proto")
                .addDependency("google/protobuf/wrappers.proto")
                .addDependency("google/protobuf/struct.proto")
                .addMessageType(
                    DescriptorProto.newBuilder()
                        .setName("Login")
                        .addField(createField("password", 1))
                        .addField(createField("note", 2))
                        .addField(createField("secret", 3, ".google.protobuf.StringValue"))
                        .addField(createField("extra", 4, ".google.protobuf.Struct"))
                        .addField(
                            createField("part", 5, ".Login.Part")
                                .setType(FieldDescriptorProto.Type.TYPE_GROUP))
                        .addNestedType(
                            DescriptorProto.newBuilder()
                                .setName("Part")
                                .addField(createField("password", 6)))
                        .addField(
                            createField("api_key", 7).setType(FieldDescriptorProto.Type.TYPE_BYTES))
                        .addExtensionRange(
                            DescriptorProto.ExtensionRange.newBuilder().setStart(100).setEnd(200)))
                .addExtension(createField("new_password", 100).setExtendee(".Login"))
                .build(),
            new Descriptors.FileDescriptor[] {
              WrappersProto.getDescriptor(), StructProto.getDescriptor()
            });
    type = file.findMessageTypeByName("Login");
    var marshaller = ProtoUtils.marshaller(DynamicMessage.getDefaultInstance(type));
    method =
        MethodDescriptor.newBuilder(marshaller, marshaller)
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("shop.Users/Update")
            .build();
    NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", Integer.getInteger("grpc")))
        .addService(
            ServerServiceDefinition.builder("shop.Users")
                .addMethod(
                    method,
                    ServerCalls.asyncUnaryCall(
                        (request, response) -> {
                          if (failure instanceof IllegalStateException) throw failure;
                          if (failure != null) response.onError(failure);
                          else {
                            response.onNext(request);
                            response.onCompleted();
                          }
                        }))
                .build())
        .build()
        .start();
    channel =
        ManagedChannelBuilder.forAddress("127.0.0.1", Integer.getInteger("grpc"))
            .usePlaintext()
            .build();
  }

  public static Object sendSecret(Map<String, String> parameters, byte[] body) throws Exception {
    if (file == null) startServer();
    String secret = new StringBuilder(new String(body, UTF_8)).reverse().toString(),
        sample = parameters.get("sample");
    String argument = new StringBuilder(parameters.get("argument")).reverse().toString();
    var request = DynamicMessage.newBuilder(type);
    Metadata headers = new Metadata();
    failure = null;
    Value text = Value.newBuilder().setStringValue(secret).build();
    switch (sample) {
      case "field" -> request.setField(type.findFieldByName(argument), secret);
      case "bytes" ->
          request.setField(type.findFieldByName("api_key"), ByteString.copyFromUtf8(secret));
      case "wrapper" -> request.setField(type.findFieldByName("secret"), StringValue.of(secret));
      case "struct" ->
          request.setField(
              type.findFieldByName("extra"),
              Struct.newBuilder().putFields("password", text).build());
      case "list" ->
          request.setField(
              type.findFieldByName("extra"),
              Struct.newBuilder()
                  .putFields(
                      "api_keys",
                      Value.newBuilder()
                          .setListValue(ListValue.newBuilder().addValues(text))
                          .build())
                  .build());
      case "group" -> {
        var part = type.getNestedTypes().get(0);
        request.setField(
            type.findFieldByName("part"),
            DynamicMessage.newBuilder(part).setField(part.getFields().get(0), secret).build());
      }
      case "extension" -> request.setField(file.getExtensions().get(0), secret);
      case "ascii" ->
          headers.put(Metadata.Key.of(argument, Metadata.ASCII_STRING_MARSHALLER), secret);
      case "binary" ->
          headers.put(
              Metadata.Key.of(argument + "-bin", Metadata.BINARY_BYTE_MARSHALLER),
              secret.getBytes(UTF_8));
      case "ascii-repeated" -> {
        headers.put(Metadata.Key.of(argument, Metadata.ASCII_STRING_MARSHALLER), secret);
        request.setField(type.findFieldByName("note"), secret);
      }
      case "binary-repeated" -> {
        headers.put(
            Metadata.Key.of(argument + "-bin", Metadata.BINARY_BYTE_MARSHALLER),
            secret.getBytes(UTF_8));
        request.setField(type.findFieldByName("note"), secret);
      }
      case "description" -> {
        request.setField(type.findFieldByName("password"), secret);
        failure =
            Status.INVALID_ARGUMENT
                .withDescription(argument.formatted(secret))
                .asRuntimeException();
      }
      case "details-repeated" -> {
        request.setField(type.findFieldByName("password"), secret);
        failure =
            StatusProto.toStatusRuntimeException(
                com.google.rpc.Status.newBuilder()
                    .setCode(3)
                    .setMessage("rejected value [" + secret + "]")
                    .build());
      }
      case "details" ->
          failure =
              StatusProto.toStatusRuntimeException(
                  com.google.rpc.Status.newBuilder()
                      .setCode(3)
                      .setMessage("invalid")
                      .addDetails(
                          Any.pack(
                              com.google.rpc.ErrorInfo.newBuilder()
                                  .setReason("INVALID")
                                  .putMetadata(argument, secret)
                                  .build()))
                      .build());
      default -> {
        try (var connection = Signups.createRabbitFactory().newConnection()) {
          var rabbit = connection.createChannel();
          var properties = new com.rabbitmq.client.AMQP.BasicProperties.Builder();
          switch (sample) {
            case "rabbit-routing" -> rabbit.basicPublish("", "user." + secret, null, new byte[1]);
            case "rabbit-exchange" -> {
              rabbit.exchangeDeclare("user." + secret, "fanout");
              rabbit.basicPublish("user." + secret, "", null, new byte[1]);
            }
            case "rabbit-queue" -> {
              rabbit.queueDeclare("user." + secret, true, false, false, null);
              rabbit.basicConsume(
                  "user." + secret, true, (tag, delivery) -> Signups.REDIS.incr("seen"), tag -> {});
              rabbit.basicPublish("", "user." + secret, null, new byte[1]);
              Thread.sleep(700);
            }
            case "rabbit-header" ->
                rabbit.basicPublish(
                    "", "x", properties.headers(Map.of(argument, secret)).build(), new byte[1]);
            case "rabbit-decimal" ->
                rabbit.basicPublish(
                    "",
                    "x",
                    properties.headers(Map.of(argument, new java.math.BigDecimal(secret))).build(),
                    new byte[1]);
            default -> throw new IllegalArgumentException("unknown sample " + sample);
          }
        }
        return "done";
      }
    }
    try {
      ClientCalls.blockingUnaryCall(
          ClientInterceptors.intercept(channel, MetadataUtils.newAttachHeadersInterceptor(headers)),
          method,
          CallOptions.DEFAULT,
          request.build());
    } catch (StatusRuntimeException expected) {
      if (failure == null) throw expected;
    }
    return "done";
  }

  /** Returns the outcomes of calls with large messages, large metadata, failures and fan-out. */
  public static Object listOutcomes(Map<String, String> parameters, byte[] body) throws Exception {
    if (file == null) startServer();
    List<String> outcomes = new ArrayList<>();
    Random random = new Random(1);
    for (RuntimeException thrown :
        Arrays.asList(
            null,
            new IllegalStateException(),
            Status.ABORTED.withDescription("é%\n").asRuntimeException()))
      for (int size : new int[] {0, 100, 1 << 20, 3 << 20, 5 << 20})
        for (int headerSize : new int[] {1, 7000, 9000})
          for (String compressor : new String[] {"identity", "gzip"}) {
            failure = thrown;
            byte[] content = new byte[size];
            random.nextBytes(content);
            var request =
                DynamicMessage.newBuilder(type)
                    .setField(type.findFieldByName("api_key"), ByteString.copyFrom(content))
                    .build();
            Metadata headers = new Metadata();
            headers.put(
                Metadata.Key.of("x-pad", Metadata.ASCII_STRING_MARSHALLER), "a".repeat(headerSize));
            try {
              outcomes.add(
                  ""
                      + request.equals(
                          ClientCalls.blockingUnaryCall(
                              ClientInterceptors.intercept(
                                  channel, MetadataUtils.newAttachHeadersInterceptor(headers)),
                              method,
                              CallOptions.DEFAULT.withCompression(compressor),
                              request)));
            } catch (StatusRuntimeException refused) {
              outcomes.add(
                  size > 4 << 20
                      ? "refused"
                      : refused.getStatus().getCode()
                          + (thrown == null ? "" : refused.getStatus().getDescription()));
            }
          }
    failure = null;
    int successCount = 0;
    for (int round = 0; round < 20; round++) {
      List<Future<DynamicMessage>> futures = new ArrayList<>();
      for (int index = 0; index < 300; index++)
        futures.add(
            ClientCalls.futureUnaryCall(
                channel.newCall(method, CallOptions.DEFAULT),
                DynamicMessage.getDefaultInstance(type)));
      Collections.shuffle(futures, random);
      for (var future : futures.subList(0, 200)) {
        future.get();
        successCount++;
      }
      futures.forEach(future -> future.cancel(true));
    }
    return outcomes + " " + successCount;
  }
}

package shop;

import com.google.protobuf.*;
import com.google.protobuf.Descriptors.*;
import io.grpc.*;
import io.grpc.MethodDescriptor;
import io.grpc.stub.*;

/** Dynamic Protocol Buffers messages, and service beta's gRPC server for them. */
public final class Messages {
  private static final String DEPOSIT =
      "message_type { name: 'Deposit' field { name: 'account' number: 1 type: TYPE_STRING } field { name: 'amount' number: 2 type: TYPE_INT64 } field { name: 'order' number: 3 type: TYPE_INT64 } }";
  private static final FileDescriptor FILE =
      buildFile(
          "name: 'bus.proto' package: 'bus' dependency: ['google/protobuf/any.proto', 'google/protobuf/struct.proto'] "
              + DEPOSIT
              + """
      message_type { name: 'Date' field { name: 'year' number: 1 type: TYPE_INT32 } field { name: 'month' number: 2 type: TYPE_INT32 } field { name: 'day' number: 3 type: TYPE_INT32 } }
      message_type { name: 'Envelope'
        field { name: 'payload' number: 1 type_name: '.google.protobuf.Any' }
        field { name: 'attributes' number: 2 type_name: '.google.protobuf.Struct' }
        field { name: 'note' number: 3 type: TYPE_STRING }
        field { name: 'recovery_code' number: 4 type: TYPE_INT32 }
        field { name: 'recovery_codes' number: 5 type: TYPE_INT32 label: LABEL_REPEATED }
        field { name: 'card_number' number: 6 type: TYPE_INT64 }
        field { name: 'card_numbers' number: 7 type: TYPE_INT64 label: LABEL_REPEATED }
        field { name: 'phone_numbers' number: 8 type: TYPE_INT64 label: LABEL_REPEATED }
        field { name: 'date_of_birth' number: 9 type_name: '.bus.Date' } }
      """,
          Any.getDescriptor().getFile(),
          Struct.getDescriptor().getFile());
  public static final Descriptor ENVELOPE = FILE.findMessageTypeByName("Envelope");
  public static final Descriptor IMPORTED_DEPOSIT = FILE.findMessageTypeByName("Deposit");
  public static final Descriptor UNIMPORTED_DEPOSIT =
      buildFile("name: 'ledger.proto' package: 'ledger' " + DEPOSIT)
          .findMessageTypeByName("Deposit");
  private static io.grpc.util.MutableHandlerRegistry registry;

  public interface Handler {
    void handleMessage(DynamicMessage request) throws Exception;
  }

  private static FileDescriptor buildFile(String text, FileDescriptor... dependencies) {
    try {
      return FileDescriptor.buildFrom(
          TextFormat.parse("syntax: 'proto3' " + text, DescriptorProtos.FileDescriptorProto.class),
          dependencies);
    } catch (Exception failure) {
      throw new IllegalStateException(failure);
    }
  }

  public static DynamicMessage parseText(Descriptor type, String text) throws Exception {
    var builder = DynamicMessage.newBuilder(type);
    TextFormat.merge(text, builder);
    return builder.build();
  }

  public static Object getField(Message message, String name) {
    return message.getField(message.getDescriptorForType().findFieldByName(name));
  }

  public static DynamicMessage packMessage(Descriptor type, String text) throws Exception {
    return DynamicMessage.newBuilder(ENVELOPE)
        .setField(ENVELOPE.findFieldByName("payload"), Any.pack(parseText(type, text)))
        .build();
  }

  public static DynamicMessage unpackMessage(DynamicMessage envelope, Descriptor type)
      throws Exception {
    return DynamicMessage.parseFrom(
        type, (ByteString) getField((Message) getField(envelope, "payload"), "value"));
  }

  public static void callMethod(
      Channel channel,
      MethodDescriptor<DynamicMessage, DynamicMessage> method,
      DynamicMessage request) {
    ClientCalls.blockingUnaryCall(channel, method, CallOptions.DEFAULT, request);
  }

  public static MethodDescriptor<DynamicMessage, DynamicMessage> addMethod(
      String serviceName, Handler handler) throws Exception {
    var marshaller =
        io.grpc.protobuf.ProtoUtils.marshaller(DynamicMessage.getDefaultInstance(ENVELOPE));
    var method =
        MethodDescriptor.newBuilder(marshaller, marshaller)
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName(serviceName + "/Call")
            .build();
    if (shop.Service.NAME.equals("beta")) {
      if (registry == null) {
        registry = new io.grpc.util.MutableHandlerRegistry();
        io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder.forAddress(
                new java.net.InetSocketAddress("127.0.0.1", shop.Service.getPort("GRPC_PORT")))
            .fallbackHandlerRegistry(registry)
            .build()
            .start();
      }
      registry.addService(
          ServerServiceDefinition.builder(serviceName)
              .addMethod(
                  method,
                  ServerCalls.asyncUnaryCall(
                      (request, observer) -> {
                        try {
                          handler.handleMessage(request);
                          observer.onNext(DynamicMessage.getDefaultInstance(ENVELOPE));
                          observer.onCompleted();
                        } catch (Exception failure) {
                          observer.onError(Status.INTERNAL.asException());
                        }
                      }))
              .build());
    }
    return method;
  }
}

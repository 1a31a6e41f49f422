package com.example.grpc;

import com.example.scenario.ScenarioServer;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.rpc.ErrorInfo;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import redis.clients.jedis.Jedis;

/**
 * Three processes: an HTTP front end, a gRPC ledger on Redis, and a third party's gRPC gateway.
 * Arguments: the role, and the front end's port, which those of Redis, ledger and gateway follow.
 */
public final class GrpcScenarios {
  public static final List<String> BUGS = List.of("deposit", "charge", "deadline");
  public static final List<String> TWINS = List.of("swap", "claim", "keyed");

  private static final String SWAP =
      "if (redis.call('GET', KEYS[1]) or '0') == ARGV[1] then return redis.call('SET', KEYS[1], ARGV[2]) end";

  /** Every message is this generated type, for its map of strings. */
  private static final MethodDescriptor.Marshaller<ErrorInfo> MARSHALLER =
      ProtoUtils.marshaller(ErrorInfo.getDefaultInstance());

  private final int frontPort;
  private final Channel ledger;
  private final Channel gateway;

  private GrpcScenarios(int frontPort) {
    this.frontPort = frontPort;
    ledger = ManagedChannelBuilder.forAddress("localhost", frontPort + 2).usePlaintext().build();
    gateway = ManagedChannelBuilder.forAddress("127.0.0.1", frontPort + 3).usePlaintext().build();
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    int port = Integer.parseInt(arguments[1]);
    GrpcScenarios scenarios = new GrpcScenarios(port);
    switch (arguments[0]) {
      case "ledger" -> scenarios.serveLedger();
      case "gateway" ->
          serveMethods(
              port + 3,
              "pay.Gateway",
              List.of("Charge"),
              (method, request) -> createMessage("receipt", UUID.randomUUID()));
      default -> ScenarioServer.startServer(port, scenarios::runScenario);
    }
  }

  private void runScenario(String scenario, String key) throws Exception {
    ErrorInfo account = createMessage("key", key);
    switch (scenario) {
      case "deposit" ->
          callLedger("Set", createMessage("key", key, "value", readValue(account) + 170));
      case "swap" -> {
        long value;
        do {
          value = readValue(account);
        } while (!tryLedger(
            "Swap", createMessage("key", key, "expected", value, "value", value + 170)));
      }
      case "charge", "keyed" -> {
        if (readValue(account) == 0) {
          chargeCard(key, scenario.equals("keyed") ? key : UUID.randomUUID());
          callLedger("Set", createMessage("key", key, "value", 170));
        }
      }
      case "claim" -> {
        if (readValue(account) == 0
            && tryLedger("Swap", createMessage("key", key, "expected", 0, "value", 170))) {
          chargeCard(key, UUID.randomUUID());
        }
      }
      case "deadline" -> {
        String ownKey = key + ":" + UUID.randomUUID();
        try {
          ClientCalls.blockingUnaryCall(
              ledger,
              describeMethod("bank.Ledger/SetSlowly"),
              CallOptions.DEFAULT.withDeadlineAfter(200, TimeUnit.MILLISECONDS),
              createMessage("key", ownKey, "value", 5000));
        } catch (StatusRuntimeException deadlineExceeded) {
          runScenario("deposit", ownKey);
        }
      }
      default -> throw new IllegalArgumentException("unknown scenario " + scenario);
    }
  }

  private long readValue(ErrorInfo account) throws Exception {
    ErrorInfo reply =
        ClientCalls.futureUnaryCall(
                ledger.newCall(describeMethod("bank.Ledger/Get"), CallOptions.DEFAULT), account)
            .get(2, TimeUnit.MINUTES);
    // Makes two requests that start together overlap.
    Thread.sleep(100);
    return Long.parseLong(getField(reply, "value"));
  }

  private void callLedger(String name, ErrorInfo request) {
    ClientCalls.blockingUnaryCall(
        ledger, describeMethod("bank.Ledger/" + name), CallOptions.DEFAULT, request);
  }

  private boolean tryLedger(String name, ErrorInfo request) {
    try {
      callLedger(name, request);
      return true;
    } catch (StatusRuntimeException failure) {
      if (failure.getStatus().getCode() != Status.Code.ABORTED) {
        throw failure;
      }
      return false;
    }
  }

  private void chargeCard(String order, Object requestId) {
    ClientCalls.blockingUnaryCall(
        gateway,
        describeMethod("pay.Gateway/Charge"),
        CallOptions.DEFAULT.withCompression("gzip"),
        createMessage("order", order, "request_id", requestId));
  }

  private void serveLedger() throws IOException, InterruptedException {
    serveMethods(
        frontPort + 2,
        "bank.Ledger",
        List.of("Get", "Set", "SetSlowly", "Swap"),
        this::handleLedgerCall);
  }

  private ErrorInfo handleLedgerCall(String method, ErrorInfo request) {
    String key = getField(request, "key");
    try (Jedis redis = new Jedis("127.0.0.1", frontPort + 1)) {
      switch (method) {
        case "Get" -> {
          return createMessage("value", Objects.requireNonNullElse(redis.get(key), "0"));
        }
        case "Swap" -> {
          if (redis.eval(SWAP, 1, key, getField(request, "expected"), getField(request, "value"))
              == null) {
            throw Status.ABORTED.asRuntimeException();
          }
        }
        default -> {
          if (method.equals("SetSlowly")) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
          }
          redis.set(key, getField(request, "value"));
        }
      }
      return createMessage();
    }
  }

  private static void serveMethods(
      int port, String name, List<String> methods, BiFunction<String, ErrorInfo, ErrorInfo> handler)
      throws IOException, InterruptedException {
    ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(name);
    for (String method : methods) {
      service.addMethod(
          describeMethod(name + "/" + method),
          ServerCalls.asyncUnaryCall(
              (request, response) -> {
                try {
                  response.onNext(handler.apply(method, request));
                  response.onCompleted();
                } catch (StatusRuntimeException refusal) {
                  response.onError(refusal);
                }
              }));
    }
    NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
        .addService(service.build())
        .build()
        .start()
        .awaitTermination();
  }

  private static MethodDescriptor<ErrorInfo, ErrorInfo> describeMethod(String fullName) {
    return MethodDescriptor.newBuilder(MARSHALLER, MARSHALLER)
        .setFullMethodName(fullName)
        .setType(MethodDescriptor.MethodType.UNARY)
        .build();
  }

  private static ErrorInfo createMessage(Object... namesAndValues) {
    ErrorInfo.Builder message = ErrorInfo.newBuilder();
    for (int index = 0; index < namesAndValues.length; index += 2) {
      message.putMetadata((String) namesAndValues[index], namesAndValues[index + 1].toString());
    }
    return message.build();
  }

  private static String getField(ErrorInfo message, String name) {
    return message.getMetadataOrThrow(name);
  }
}

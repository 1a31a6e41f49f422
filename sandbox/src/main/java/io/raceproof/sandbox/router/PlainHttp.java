package io.raceproof.sandbox.router;

import io.raceproof.payload.protobuf.GrpcMapping;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Unencrypted HTTP/1.1 that holds no thread while a connection is idle or a call waits. */
public final class PlainHttp {
  private final PolledConnection connection;
  private final HttpTransport transport;
  private final Executor threads;
  private final Destination destination;
  private final CallHandler handler;

  /** {@code prefix} holds the bytes that were already read from {@code channel}. */
  PlainHttp(
      EventLoop loop,
      SocketChannel channel,
      byte[] prefix,
      Destination destination,
      CallHandler handler)
      throws IOException {
    connection = new PolledConnection(loop, channel);
    transport =
        new HttpTransport(
            new SequenceInputStream(new ByteArrayInputStream(prefix), connection.getInput()),
            connection.getOutput());
    threads = loop.getThreads();
    this.destination = destination;
    this.handler = handler;
  }

  /**
   * Sends {@code request} on a new connection, without a timeout. A gRPC request holds a thread.
   */
  public static CompletableFuture<RecordedResponse> sendRequest(
      EventLoop loop, InetSocketAddress server, RecordedRequest request) {
    CompletableFuture<RecordedResponse> response = new CompletableFuture<>();
    loop.getThreads()
        .execute(
            () -> {
              try {
                if (GrpcMapping.isGrpc(request.headers())) {
                  response.complete(HttpTransport.sendRequest(server, request));
                } else {
                  startExchange(loop, server, request, response);
                }
              } catch (IOException | RuntimeException e) {
                response.completeExceptionally(e);
              }
            });
    return response;
  }

  private static void startExchange(
      EventLoop loop,
      InetSocketAddress server,
      RecordedRequest request,
      CompletableFuture<RecordedResponse> response)
      throws IOException {
    SocketChannel channel = SocketChannel.open(server);
    PolledConnection connection = new PolledConnection(loop, channel);
    connection.addCloseListener(
        () -> {
          if (!response.isDone()) {
            response.completeExceptionally(new IOException("no valid response from " + server));
          }
        });
    HttpTransport transport = new HttpTransport(connection.getInput(), connection.getOutput());
    connection.runAction(
        () -> {
          channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
          transport.writeRequest(server, request);
          connection.awaitInput(
              loop.getThreads(),
              () -> {
                response.complete(transport.readResponse(request.method()));
                connection.close();
              });
        });
  }

  /** Reads the next request, and arranges for its response and for the request after it. */
  void serveRequest() throws IOException {
    RecordedRequest request = transport.readRequest();
    if (request == null) {
      connection.close();
      return;
    }
    var unused =
        handler
            .handleCall(destination, request)
            .thenAcceptAsync(
                response -> connection.runAction(() -> sendResponse(request, response)), threads);
  }

  private void sendResponse(RecordedRequest request, Optional<RecordedResponse> response)
      throws IOException {
    if (!transport.writeResponse(request, response)) {
      connection.close();
    } else if (transport.hasBufferedInput()) {
      serveRequest();
    } else {
      connection.awaitInput(threads, this::serveRequest);
    }
  }
}

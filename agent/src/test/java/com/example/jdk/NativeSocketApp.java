package com.example.jdk;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannelBuilder;
import io.grpc.ServerBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;

/**
 * Listens and connects with the epoll transport of grpc-netty-shaded. Argument: the peer's port.
 */
public final class NativeSocketApp {
  private NativeSocketApp() {}

  public static void main(String[] arguments)
      throws IOException, InterruptedException, ReflectiveOperationException {
    Object builder =
        Class.forName("io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder")
            .getMethod("forAddress", SocketAddress.class)
            .invoke(null, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    var server = ((ServerBuilder<?>) builder).build().start();
    var channel =
        ManagedChannelBuilder.forAddress("127.0.0.1", Integer.parseInt(arguments[0]))
            .usePlaintext()
            .build();
    System.out.println("port " + server.getPort());
    while (channel.getState(true) != ConnectivityState.TRANSIENT_FAILURE) {
      Thread.sleep(5);
    }
    System.out.println("state changed");
  }
}

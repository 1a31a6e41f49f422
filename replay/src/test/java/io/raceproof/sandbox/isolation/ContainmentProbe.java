package io.raceproof.sandbox.isolation;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;

/** Contacts the listeners of {@link IsolationIT} and writes a file in its directory. */
final class ContainmentProbe {
  private ContainmentProbe() {}

  /** Arguments: the directory, then the ports for TCP, native transport, child process and UDP. */
  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    attemptContact(() -> SocketChannel.open(toAddress(arguments[1])));
    attemptContact(
        () ->
            new Bootstrap()
                .group(new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()))
                .channel(EpollSocketChannel.class)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(toAddress(arguments[2]))
                .sync());
    attemptContact(
        () ->
            new ProcessBuilder("bash", "-c", "echo >/dev/tcp/127.0.0.1/" + arguments[3])
                .start()
                .waitFor());
    attemptContact(
        () -> DatagramChannel.open().send(ByteBuffer.allocate(1), toAddress(arguments[4])));
    attemptContact(
        () -> SocketChannel.open(UnixDomainSocketAddress.of(directory.resolve("socket"))));
    Path log =
        Files.writeString(directory.resolve("service.log"), " appended", StandardOpenOption.APPEND);
    System.out.println("log: " + Files.readString(log));
    Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("CapEff"))
        .forEach(System.out::println);
    System.exit(0);
  }

  private static void attemptContact(Callable<?> contact) {
    try {
      contact.call();
    } catch (Exception | LinkageError e) {
      System.out.println(e);
    }
  }

  private static InetSocketAddress toAddress(String port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(port));
  }
}

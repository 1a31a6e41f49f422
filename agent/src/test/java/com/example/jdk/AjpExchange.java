package com.example.jdk;

import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.catalina.LifecycleException;
import org.apache.catalina.connector.Connector;
import org.apache.catalina.startup.Tomcat;

/** Talks AJP 1.3 to a Tomcat whose servlet reads no body. */
final class AjpExchange {
  private static final int FORWARD_REQUEST = 2;
  private static final int POST = 4;
  private static final int END_RESPONSE = 5;
  private static final int CONTENT_LENGTH = 0xa008;
  private static final int CHUNK_LENGTH = 1000;

  private AjpExchange() {}

  /** Returns the types of the packets that answer two requests on one connection. */
  static Object sendAfterUnreadBody() throws IOException, LifecycleException {
    List<Integer> types = new ArrayList<>();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), startTomcat())) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      DataInputStream input = new DataInputStream(socket.getInputStream());
      for (int index = 0; index < 2; index++) {
        sendRequest(output);
        int type = 0;
        while (type != END_RESPONSE) {
          input.readShort();
          type = input.readNBytes(input.readUnsignedShort())[0];
          types.add(type);
        }
      }
    }
    return types;
  }

  private static int startTomcat() throws IOException, LifecycleException {
    Tomcat tomcat = new Tomcat();
    tomcat.setBaseDir(
        Files.createTempDirectory(Path.of(System.getProperty("user.home")), "tomcat").toString());
    Connector connector = new Connector("AJP/1.3");
    connector.setPort(0);
    connector.setProperty("secretRequired", "false");
    tomcat.setConnector(connector);
    var context = tomcat.addContext("", null);
    Tomcat.addServlet(context, "refusal", new RefusingServlet());
    context.addServletMappingDecoded("/", "refusal");
    tomcat.start();
    return connector.getLocalPort();
  }

  /** Sends the head and the first half of the body. */
  private static void sendRequest(DataOutputStream output) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream head = new DataOutputStream(bytes);
    head.write(new byte[] {FORWARD_REQUEST, POST});
    for (String text : List.of("HTTP/1.1", "/", "127.0.0.1", "localhost", "localhost")) {
      head.writeUTF(text);
      head.write(0);
    }
    head.writeShort(80);
    head.writeBoolean(false);
    head.writeShort(1);
    head.writeShort(CONTENT_LENGTH);
    head.writeUTF(Integer.toString(2 * CHUNK_LENGTH));
    head.write(new byte[] {0, -1});
    sendPacket(output, bytes);
    head.writeUTF("x".repeat(CHUNK_LENGTH));
    sendPacket(output, bytes);
  }

  private static void sendPacket(DataOutputStream output, ByteArrayOutputStream content)
      throws IOException {
    output.writeShort(0x1234);
    output.writeShort(content.size());
    content.writeTo(output);
    content.reset();
  }

  private static final class RefusingServlet extends HttpServlet {
    private static final long serialVersionUID = 1;

    @Override
    protected void service(HttpServletRequest request, HttpServletResponse response) {
      response.setStatus(204);
    }
  }
}

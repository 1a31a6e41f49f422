package shop;

import jakarta.servlet.http.*;
import java.io.IOException;
import java.util.*;
import org.eclipse.jetty.ee10.servlet.*;
import org.eclipse.jetty.server.*;

public final class JettyService extends HttpServlet {
  public static void main(String[] arguments) throws Exception {
    Server server = new Server();
    ServerConnector connector = new ServerConnector(server, 1, 1);
    connector.setHost("127.0.0.1");
    connector.setPort(Integer.getInteger("shop.port"));
    server.addConnector(connector);
    ServletContextHandler context = new ServletContextHandler();
    context.addServlet(new ServletHolder(new JettyService()), "/*");
    server.setHandler(context);
    server.start();
  }

  @Override
  protected void service(HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    switch (request.getPathInfo()) {
      case "/header" ->
          response.setHeader("X-Large", "x".repeat(Integer.parseInt(request.getQueryString())));
      case "/attributes" ->
          response.getWriter().print(new TreeSet<>(Collections.list(request.getAttributeNames())));
      default -> response.getWriter().print("pong");
    }
  }
}

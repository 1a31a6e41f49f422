package shop;

import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** Calls a server with headers near its limits. */
public final class Calls {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /**
   * Returns the status of a call with a cookie of {@code length} and {@code count} more headers.
   */
  public static Object sendHeaders(HttpServletRequest request, HttpServletResponse response)
      throws Exception {
    HttpRequest.Builder call =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + request.getParameter("port") + "/ping"))
            .header("Cookie", "c=" + "a".repeat(Integer.parseInt(request.getParameter("length"))));
    for (int index = 0; index < Integer.parseInt(request.getParameter("count")); index++) {
      call.header("X-Flag-" + index, "1");
    }
    return CLIENT.send(call.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}

package io.raceproof.server.ui;

import static j2html.TagCreator.a;
import static j2html.TagCreator.h1;
import static j2html.TagCreator.p;
import static j2html.TagCreator.pre;

/** A failed request as a browser shows it: the cause and the next step. */
public final class ErrorPage {
  private ErrorPage() {}

  public static String renderPage(int status, String message) {
    return switch (status) {
      case 400 -> renderAdvice("Invalid request", message, "Correct the address or the filter.");
      case 401, 403 ->
          renderAdvice(
              "Access denied",
              message,
              "Sign in with any user name, and the content of reader.token from the credentials directory as the password.");
      case 404 ->
          renderAdvice(
              "Not found",
              message,
              "The address may be mistyped, or the finding may have been deleted.");
      case 503 ->
          renderAdvice(
              "The cluster is unavailable",
              message,
              "Findings need a running majority of the controllers. Start the stopped nodes, then reload this page.");
      default -> renderAdvice("Request failed", message, "The log of this node has the details.");
    };
  }

  private static String renderAdvice(String title, String message, String advice) {
    return PageLayout.renderPage(
        title, null, h1(title), pre(message), p(advice), a("All reports").withHref("/"));
  }
}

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
              "Sign in with any user name, and a token from the credentials directory as the password: reader.token to read, or admin.token to decide.");
      case 404 ->
          renderAdvice(
              "Not found",
              message,
              "The address may be mistyped, or the finding may have been deleted.");
      case 409 ->
          renderAdvice(
              "The decision has changed",
              message,
              "Your page was out of date. Go back and reload it to see the current decision.");
      case 503 ->
          renderAdvice(
              "The cluster is unavailable",
              message,
              "Findings need a running majority of the controllers. Start the stopped nodes, then reload this page. A decision that you have just submitted may still apply.");
      default -> renderAdvice("Request failed", message, "The log of this node has the details.");
    };
  }

  private static String renderAdvice(String title, String message, String advice) {
    return PageLayout.renderPage(
        title, null, h1(title), pre(message), p(advice), a("All reports").withHref("/"));
  }
}

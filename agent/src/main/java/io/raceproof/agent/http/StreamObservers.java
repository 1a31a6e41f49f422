package io.raceproof.agent.http;

import io.raceproof.agent.util.WeakIdentityMap;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Captures bodies from the libraries' own streams, whose methods are woven, so that the application
 * sees no wrapper. A stream of any other class is wrapped. Thread-safe.
 */
public final class StreamObservers {
  private static final List<String> WOVEN_INPUT_SUFFIXES =
      List.of(
          "HttpURLConnection$HttpInputStream",
          "HttpURLConnection$ErrorStream",
          "EofSensorInputStream",
          "LazyDecompressingInputStream");
  private static final WeakIdentityMap<InputStream, ResponseObserver> INPUTS =
      new WeakIdentityMap<>();
  private static final WeakIdentityMap<OutputStream, BodyCapture> OUTPUTS = new WeakIdentityMap<>();

  private StreamObservers() {}

  /** Returns the stream from which the application must read the response's {@code body}. */
  public static InputStream observeInput(InputStream body, ResponseObserver observer) {
    for (String suffix : WOVEN_INPUT_SUFFIXES) {
      if (body.getClass().getName().endsWith(suffix)) {
        INPUTS.put(body, observer);
        return body;
      }
    }
    return new CapturingInputStream(body, observer);
  }

  public static void observeOutput(OutputStream body, BodyCapture capture) {
    OUTPUTS.put(body, capture);
  }

  public static @Nullable ResponseObserver findObserver(InputStream body) {
    return INPUTS.get(body);
  }

  public static @Nullable ResponseObserver removeObserver(InputStream body) {
    return INPUTS.remove(body);
  }

  public static @Nullable BodyCapture findCapture(OutputStream body) {
    return OUTPUTS.get(body);
  }

  public static void removeCapture(OutputStream body) {
    OUTPUTS.remove(body);
  }
}

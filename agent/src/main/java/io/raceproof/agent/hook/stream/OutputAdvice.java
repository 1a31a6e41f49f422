package io.raceproof.agent.hook.stream;

import io.raceproof.agent.http.BodyCapture;
import io.raceproof.agent.http.StreamObservers;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.This;
import java.io.OutputStream;

/** Copies the request bodies that {@code HttpURLConnection} buffers or streams. */
final class OutputAdvice {
  private static final String BUFFERED = "sun.net.www.http.PosterOutputStream";
  private static final String STREAMED =
      "sun.net.www.protocol.http.HttpURLConnection$StreamingOutputStream";

  private OutputAdvice() {}

  @After(
      type = {BUFFERED, STREAMED},
      method = "write([BII)")
  static void captureRange(
      @This OutputStream body,
      @Argument(0) byte[] buffer,
      @Argument(1) int offset,
      @Argument(2) int count) {
    BodyCapture capture = StreamObservers.findCapture(body);
    if (capture != null) {
      capture.append(buffer, offset, count);
    }
  }

  @After(
      type = {BUFFERED, STREAMED},
      method = "write(I)")
  static void captureByte(@This OutputStream body, @Argument(0) int value) {
    captureRange(body, new byte[] {(byte) value}, 0, 1);
  }

  @Before(
      type = {BUFFERED, STREAMED},
      method = "close()")
  static void endCapture(@This OutputStream body) {
    StreamObservers.removeCapture(body);
  }
}

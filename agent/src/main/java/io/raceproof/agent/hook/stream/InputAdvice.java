package io.raceproof.agent.hook.stream;

import io.raceproof.agent.http.ResponseObserver;
import io.raceproof.agent.http.StreamObservers;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reports reads to {@link StreamObservers}. Overloads that call another are not woven. */
final class InputAdvice {
  private static final String URL_BODY =
      "sun.net.www.protocol.http.HttpURLConnection$HttpInputStream";
  private static final String URL_ERROR = "sun.net.www.protocol.http.HttpURLConnection$ErrorStream";
  private static final String APACHE_BODY = "org.apache.h*.EofSensorInputStream";
  private static final String APACHE_DECOMPRESSED = "org.apache.h*LazyDecompressingInputStream";

  private InputAdvice() {}

  @After(
      type = {URL_BODY, URL_ERROR, APACHE_BODY, APACHE_DECOMPRESSED},
      method = "read([BII)")
  static void observeRange(
      @This InputStream body,
      @Argument(0) byte[] buffer,
      @Argument(1) int offset,
      @Return int count,
      @Thrown @Nullable Throwable failure) {
    ResponseObserver observer = StreamObservers.findObserver(body);
    if (observer != null) {
      observer.observeRead(buffer, offset, failure == null ? count : -1);
    }
  }

  @After(type = APACHE_DECOMPRESSED, method = "read([B)", optional = true)
  static void observeArray(
      @This InputStream body,
      @Argument(0) byte[] buffer,
      @Return int count,
      @Thrown @Nullable Throwable failure) {
    observeRange(body, buffer, 0, count, failure);
  }

  @After(
      type = {APACHE_BODY, APACHE_DECOMPRESSED},
      method = "read()")
  static void observeByte(
      @This InputStream body, @Return int value, @Thrown @Nullable Throwable failure) {
    observeRange(body, new byte[] {(byte) value}, 0, value < 0 ? -1 : 1, failure);
  }

  @After(type = URL_BODY, method = "mark(I)")
  static void observeMark(@This InputStream body) {
    ResponseObserver observer = StreamObservers.findObserver(body);
    if (observer != null) {
      observer.observeMark();
    }
  }

  @After(type = URL_BODY, method = "reset()")
  static void observeReset(@This InputStream body) {
    ResponseObserver observer = StreamObservers.findObserver(body);
    if (observer != null) {
      observer.observeReset();
    }
  }

  @Before(
      type = {URL_BODY, URL_ERROR, APACHE_BODY, APACHE_DECOMPRESSED},
      method = "close()")
  static void observeClose(@This InputStream body) {
    ResponseObserver observer = StreamObservers.removeObserver(body);
    if (observer != null) {
      observer.finishCall();
    }
  }
}

package io.raceproof.agent.hook.okhttp;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.Call;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import okhttp3.Callback;
import okhttp3.Interceptor;
import okhttp3.Response;

/** Adds {@link RecordingInterceptor} to every OkHttp call, and follows enqueued calls. */
final class OkHttpAdvice {
  private static final RequestBodyInterceptor BODY_INTERCEPTOR = new RequestBodyInterceptor();
  private static final RecordingInterceptor INTERCEPTOR =
      new RecordingInterceptor(BODY_INTERCEPTOR);

  /** Set while a call collects its interceptors. */
  private static final ThreadLocal<Boolean> BUILDING_CHAIN = ThreadLocal.withInitial(() -> false);

  private OkHttpAdvice() {}

  @Before(
      type = {"okhttp3.RealCall", "okhttp3.internal.connection.RealCall"},
      method = "getResponseWithInterceptorChain*")
  static void beginChain() {
    BUILDING_CHAIN.set(true);
  }

  /** The interceptor comes last, so that it sees what the application's interceptors send. */
  @After(type = "okhttp3.OkHttpClient", method = "interceptors")
  static List<Interceptor> addInterceptor(@Return List<Interceptor> interceptors) {
    return appendToChain(interceptors, INTERCEPTOR);
  }

  @After(type = "okhttp3.OkHttpClient", method = "networkInterceptors")
  static List<Interceptor> addNetworkInterceptor(@Return List<Interceptor> interceptors) {
    return appendToChain(interceptors, BODY_INTERCEPTOR);
  }

  @After(type = "okhttp3.internal.http.RealInterceptorChain", method = "<init>")
  static void endChain() {
    BUILDING_CHAIN.set(false);
  }

  private static List<Interceptor> appendToChain(List<Interceptor> interceptors, Interceptor last) {
    if (!BUILDING_CHAIN.get()) {
      return interceptors;
    }
    List<Interceptor> extended = new ArrayList<>(interceptors);
    extended.add(last);
    return extended;
  }

  @Before(
      type = {"okhttp3.RealCall", "okhttp3.internal.connection.RealCall"},
      method = "enqueue",
      replaceArgument = 0)
  static Callback forkCallback(@This Object clientCall, @Argument(0) Callback callback) {
    Call call = Call.begin();
    if (call == null) {
      return callback;
    }
    INTERCEPTOR.addEnqueuedCall(clientCall, call);
    Task task = Tracer.forkCurrentTask();
    return task == null ? callback : new TracedCallback(callback, call, task);
  }

  private record TracedCallback(Callback callback, Call call, Task task) implements Callback {
    @Override
    public void onFailure(okhttp3.Call clientCall, IOException failure) {
      try (Activation ignored = Tracer.activateWorker(task)) {
        callback.onFailure(clientCall, failure);
      } finally {
        task.end();
      }
    }

    @Override
    public void onResponse(okhttp3.Call clientCall, Response response) throws IOException {
      try (Activation ignored = Tracer.activateWorker(task)) {
        Tracer.join(call);
        callback.onResponse(clientCall, response);
      } finally {
        task.end();
      }
    }
  }
}

package com.example.jdk;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.module.ModuleDescriptor;
import java.lang.module.ModuleFinder;
import java.lang.module.ModuleReader;
import java.lang.module.ModuleReference;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.Response;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.core5.http.io.entity.StringEntity;

/** Prints the name of each case and what the service observes in it. */
public final class HttpSafetyApp {
  private static final ExecutorService POOL = Executors.newCachedThreadPool();
  private static final AtomicInteger MAX_CONTEXT_LENGTH = new AtomicInteger();

  private final HttpServer server;
  private final String url;

  private HttpSafetyApp() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    url = "http://127.0.0.1:" + server.getAddress().getPort();
    server.createContext(
        "/document",
        exchange -> {
          String context = exchange.getRequestHeaders().getFirst("raceproof-context");
          MAX_CONTEXT_LENGTH.accumulateAndGet(context == null ? 0 : context.length(), Math::max);
          exchange.getResponseHeaders().set("ETag", "v7");
          respond(exchange, 200, "document");
        });
    server.setExecutor(POOL);
    server.start();
  }

  public static void main(String[] arguments) throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    HttpSafetyApp app = new HttpSafetyApp();
    Map<String, Callable<Object>> cases =
        Map.of(
            "redirect", app::followRedirect,
            "apache-4", app::inspectApache4Request,
            "apache-5", app::inspectApache5Request,
            "body-timeout", app::readStalledBody,
            "module", app::callFromModule,
            "early-rejection", app::rejectUpload,
            "gateway", app::copyUpstreamHeaders,
            "long-chain", app::sendChainOfCalls,
            "ajp", AjpExchange::sendAfterUnreadBody);
    cases.forEach((name, body) -> POOL.execute(() -> runCase(name, body)));
  }

  private static void runCase(String name, Callable<Object> body) {
    Object result;
    try {
      result = body.call();
    } catch (Exception | LinkageError failure) {
      failure.printStackTrace();
      result = failure;
    }
    System.out.println(name + ": " + result);
  }

  private Object followRedirect() throws IOException {
    server.createContext(
        "/moved",
        exchange -> {
          exchange.getResponseHeaders().set("Location", url + "/document");
          respond(exchange, 302, "moved");
        });
    HttpURLConnection connection = openConnection("/moved");
    return Client.readText(connection.getInputStream()) + connection.getHeaderFields().get("Etag");
  }

  private Object inspectApache4Request() throws IOException {
    var request = new org.apache.http.client.methods.HttpPost(url + "/apache-4");
    var entity = new org.apache.http.entity.StringEntity("body");
    request.setEntity(entity);
    server.createContext(
        "/apache-4",
        exchange ->
            respond(
                exchange,
                200,
                request.getAllHeaders().length + " " + (request.getEntity() == entity)));
    try (var client = org.apache.http.impl.client.HttpClients.createDefault()) {
      return client.execute(
          request, response -> Client.readText(response.getEntity().getContent()));
    }
  }

  private Object inspectApache5Request() throws IOException {
    HttpPost request = new HttpPost(url + "/apache-5");
    StringEntity entity = new StringEntity("body");
    request.setEntity(entity);
    server.createContext(
        "/apache-5",
        exchange ->
            respond(
                exchange,
                200,
                request.getHeaders().length + " " + (request.getEntity() == entity)));
    try (var client = HttpClients.createDefault()) {
      return client.execute(
          request, response -> Client.readText(response.getEntity().getContent()));
    }
  }

  /** The response has no context, so the caller captures its body. */
  private Object readStalledBody() throws IOException {
    try (RawResponder responder = new RawResponder(100, "")) {
      OkHttpClient client = new OkHttpClient.Builder().readTimeout(Duration.ZERO).build();
      try (Response response =
          client.newCall(new Request.Builder().url(responder.getUrl()).build()).execute()) {
        response.body().source().timeout().timeout(50, TimeUnit.MILLISECONDS);
        return response.body().string();
      } catch (InterruptedIOException expected) {
        return "timed out";
      }
    }
  }

  /** Loads OkHttp as a module that exports only its API, as the one of OkHttp 5 does. */
  private Object callFromModule() throws Exception {
    Path jar =
        Path.of(OkHttpClient.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    ModuleReference automatic = ModuleFinder.of(jar).findAll().iterator().next();
    ModuleDescriptor descriptor =
        ModuleDescriptor.newModule("okhttp3")
            .requires("java.logging")
            .packages(automatic.descriptor().packages())
            .exports("okhttp3")
            .build();
    ModuleReference explicit =
        new ModuleReference(descriptor, jar.toUri()) {
          @Override
          public ModuleReader open() throws IOException {
            return automatic.open();
          }
        };
    ModuleFinder finder =
        new ModuleFinder() {
          @Override
          public Optional<ModuleReference> find(String name) {
            return Optional.of(explicit).filter(unused -> name.equals("okhttp3"));
          }

          @Override
          public Set<ModuleReference> findAll() {
            return Set.of(explicit);
          }
        };
    ModuleLayer.Controller controller =
        ModuleLayer.defineModulesWithOneLoader(
            ModuleLayer.boot()
                .configuration()
                .resolve(finder, ModuleFinder.of(), Set.of("okhttp3")),
            List.of(ModuleLayer.boot()),
            getClass().getClassLoader());
    Module module = controller.layer().findModule("okhttp3").orElseThrow();
    controller.addReads(module, getClass().getModule());
    ClassLoader loader = module.getClassLoader();
    try (RawResponder responder = new RawResponder(4, "body")) {
      Object builder = loader.loadClass("okhttp3.Request$Builder").getConstructor().newInstance();
      builder.getClass().getMethod("url", String.class).invoke(builder, responder.getUrl());
      Object request = builder.getClass().getMethod("build").invoke(builder);
      Object client = loader.loadClass("okhttp3.OkHttpClient").getConstructor().newInstance();
      Object call =
          client.getClass().getMethod("newCall", request.getClass()).invoke(client, request);
      Object response = loader.loadClass("okhttp3.Call").getMethod("execute").invoke(call);
      Object body = response.getClass().getMethod("body").invoke(response);
      return loader.loadClass("okhttp3.ResponseBody").getMethod("string").invoke(body);
    }
  }

  /** The client waits for the last chunk, and never sends the rest of its upload. */
  private Object rejectUpload() throws IOException {
    server.createContext(
        "/upload",
        exchange -> {
          exchange.sendResponseHeaders(413, 0);
          exchange.getResponseBody().close();
        });
    readResponse("POST /upload HTTP/1.1\r\nContent-Length: 1000\r\n\r\nstart", "\r\n0\r\n\r\n");
    return "ended";
  }

  private Object copyUpstreamHeaders() throws IOException {
    server.createContext(
        "/gateway",
        exchange -> {
          openConnection("/document")
              .getHeaderFields()
              .forEach(
                  (name, values) -> {
                    if (name != null) {
                      exchange.getResponseHeaders().put(name, values);
                    }
                  });
          respond(exchange, 200, "document");
        });
    String response = readResponse("GET /gateway HTTP/1.1\r\n\r\n", "document");
    return response.contains("v7") + " " + response.contains("aceproof");
  }

  private Object sendChainOfCalls() throws Exception {
    CompletableFuture<Void> done = new CompletableFuture<>();
    server.createContext(
        "/import",
        exchange -> {
          importPage(400, done);
          respond(exchange, 200, "started");
        });
    Client.readText(openConnection("/import").getInputStream());
    done.get();
    return MAX_CONTEXT_LENGTH.get() <= 1024;
  }

  private void importPage(int remainingCount, CompletableFuture<Void> done) {
    try {
      Client.readText(openConnection("/document").getInputStream());
    } catch (IOException failure) {
      done.completeExceptionally(failure);
    }
    if (remainingCount == 0) {
      done.complete(null);
    } else {
      POOL.execute(() -> importPage(remainingCount - 1, done));
    }
  }

  private String readResponse(String request, String end) throws IOException {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), server.getAddress().getPort())) {
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      return RawResponder.readUntil(socket.getInputStream(), end);
    }
  }

  private HttpURLConnection openConnection(String path) throws IOException {
    return (HttpURLConnection) URI.create(url + path).toURL().openConnection();
  }

  private static void respond(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    }
  }
}

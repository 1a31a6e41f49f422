package com.example.spring;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.core.env.Environment;
import org.springframework.http.ResponseEntity;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.scheduling.annotation.EnableScheduling;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.stereotype.Service;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestTemplate;
import org.springframework.web.context.request.RequestContextHolder;
import org.springframework.web.context.request.ServletRequestAttributes;

/** Implements the server contract. It names no servlet type, so it builds on javax and jakarta. */
@SpringBootApplication
@EnableAsync
@EnableScheduling
@RestController
public class SpringContractApp {
  private final Marker marker;
  private final AtomicInteger remainingJobRuns = new AtomicInteger();

  /** Marks a point of the execution by calling this application. */
  @Service
  public static class Marker {
    private final Environment environment;

    Marker(Environment environment) {
      this.environment = environment;
    }

    public void mark() {
      String port = environment.getProperty("local.server.port");
      new RestTemplate().postForObject("http://127.0.0.1:" + port + "/mark", "", String.class);
    }

    @Async
    public CompletableFuture<String> markAsync() {
      mark();
      return CompletableFuture.completedFuture("late");
    }
  }

  SpringContractApp(Marker marker) {
    this.marker = marker;
  }

  public static void main(String[] arguments) {
    var context = SpringApplication.run(SpringContractApp.class, arguments);
    System.out.println("port " + context.getEnvironment().getProperty("local.server.port"));
  }

  @PostMapping("/reject-unread")
  public String rejectRequest() {
    throw new IllegalStateException("rejected");
  }

  @PostMapping({"/mark", "/ignore-body", "/accept-unread"})
  public String ignoreBody() {
    return "ignored";
  }

  @PostMapping("/orders/{id}")
  public ResponseEntity<String> echoBody(@RequestBody String body) {
    return ResponseEntity.status(201).header("X-Shop", "woodvale").body("echo " + body);
  }

  @PostMapping("/after-response")
  public void markAfterResponse(OutputStream output) throws IOException {
    output.write("early".getBytes(StandardCharsets.UTF_8));
    output.close();
    marker.mark();
  }

  @PostMapping("/after-declared-length")
  public void markAfterDeclaredLength(OutputStream output) throws IOException {
    var attributes = (ServletRequestAttributes) RequestContextHolder.currentRequestAttributes();
    attributes.getResponse().setContentLength(5);
    output.write("early".getBytes(StandardCharsets.UTF_8));
    output.flush();
    marker.mark();
  }

  @PostMapping("/async")
  public CompletableFuture<String> markAsync() {
    return marker.markAsync();
  }

  @PostMapping("/async-servlet")
  public void markInAsyncContext(OutputStream output) {
    var attributes = (ServletRequestAttributes) RequestContextHolder.currentRequestAttributes();
    var context = attributes.getRequest().startAsync();
    context.start(
        () -> {
          marker.mark();
          context.complete();
        });
  }

  @PostMapping("/start-job")
  public void startJob() {
    remainingJobRuns.set(2);
  }

  @Scheduled(fixedDelay = 20)
  public void runJob() {
    if (remainingJobRuns.getAndDecrement() > 0) {
      marker.mark();
    }
  }
}

package com.example.spring;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.core.env.Environment;
import org.springframework.http.ResponseEntity;
import org.springframework.http.server.reactive.ServerHttpResponse;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.reactive.function.client.WebClient;
import reactor.core.Disposable;
import reactor.core.publisher.Flux;
import reactor.core.publisher.FluxSink;
import reactor.core.publisher.Mono;
import reactor.core.publisher.MonoSink;
import reactor.core.scheduler.Schedulers;

/**
 * Implements the server contract, and pipelines whose steps each call {@code /mark/NAME}. It uses
 * no timer, which the test's gate host would never expire.
 */
@SpringBootApplication
@RestController
public class WebFluxContractApp {
  private static final List<Disposable> IDLE_SUBSCRIPTIONS = new ArrayList<>();

  private final Environment environment;
  private final WebClient client = WebClient.create();
  private final Queue<MonoSink<String>> waiters = new ConcurrentLinkedQueue<>();
  private final Queue<Mono<String>> queuedWork = new ConcurrentLinkedQueue<>();
  private final Queue<String> queuedValues = new ArrayDeque<>();
  private final Queue<Supplier<Mono<String>>> queuedSuppliers = new ConcurrentLinkedQueue<>();
  private final Mono<String> cached = Mono.<String>create(waiters::add).cache();
  private volatile FluxSink<String> worker;

  WebFluxContractApp(Environment environment) {
    this.environment = environment;
  }

  public static void main(String[] arguments) {
    var context = SpringApplication.run(WebFluxContractApp.class, arguments);
    int idleCount = context.getEnvironment().getProperty("idle.count", Integer.class, 0);
    for (int index = 1; index <= idleCount; index++) {
      IDLE_SUBSCRIPTIONS.add(Mono.never().subscribe());
      if (index == idleCount / 2) {
        System.gc();
      }
    }
    System.out.println("port " + context.getEnvironment().getProperty("local.server.port"));
  }

  @PostMapping("/reject-unread")
  public String rejectRequest() {
    throw new IllegalStateException("rejected");
  }

  @PostMapping({"/mark", "/mark/{name}", "/ignore-body", "/accept-unread"})
  public String ignoreBody() {
    return "ignored";
  }

  @PostMapping("/orders/{id}")
  public ResponseEntity<String> echoBody(@RequestBody String body) {
    return ResponseEntity.status(201).header("X-Shop", "woodvale").body("echo " + body);
  }

  @PostMapping("/after-response")
  public Mono<Void> markAfterResponse(ServerHttpResponse response) {
    byte[] body = "early".getBytes(StandardCharsets.UTF_8);
    return response
        .writeWith(Mono.just(response.bufferFactory().wrap(body)))
        .doFinally(signal -> mark("").subscribe());
  }

  @PostMapping("/async")
  public Mono<String> markOnAnotherThread() {
    return mark("").subscribeOn(Schedulers.boundedElastic()).thenReturn("late");
  }

  /** Marks {@code first}, then runs the named operator, then marks {@code last}. */
  @PostMapping("/operators/{name}")
  public Mono<String> runOperator(@PathVariable("name") String name) {
    return mark("/first").then(Mono.defer(() -> applyOperator(name))).then(mark("/last"));
  }

  @PostMapping("/wait/{source}")
  public Mono<String> waitForRelease(@PathVariable("source") String source) {
    Mono<String> signal = source.equals("cache") ? cached : Mono.create(waiters::add);
    return signal.flatMap(value -> mark("/woken"));
  }

  @PostMapping("/release")
  public Mono<String> releaseWaiter() {
    MonoSink<String> waiter = waiters.poll();
    if (waiter == null) {
      return Mono.just("none");
    }
    waiter.success("released");
    return mark("/released");
  }

  @PostMapping("/queue-work")
  public void queueWork() {
    queuedWork.add(mark("/queued").flatMap(value -> mark("/continued")));
  }

  @PostMapping("/run-work")
  public Mono<String> runWork() {
    return queuedWork.remove().then(mark("/runner"));
  }

  @PostMapping("/feed-worker/{element}")
  public Mono<String> feedWorker(@PathVariable("element") String element) {
    if (worker == null) {
      Consumer<FluxSink<String>> registration = sink -> worker = sink;
      Flux.create(registration).concatMap(name -> mark("/" + name)).subscribe();
    }
    worker.next(element);
    return mark("/fed");
  }

  @PostMapping("/queue-value/{name}")
  public void queueValue(@PathVariable("name") String name) {
    synchronized (queuedValues) {
      queuedValues.add(name);
    }
    queuedSuppliers.add(() -> mark("/supplied-" + name));
  }

  /** Queues a value too, and starts work for the oldest value and the oldest supplier. */
  @PostMapping("/run-value/{name}")
  public Mono<String> runValue(@PathVariable("name") String name) {
    if (!name.equals("none")) {
      queueValue(name);
    }
    Mono.defer(() -> mark("/" + pollValue())).subscribe();
    return mark("/started").doOnNext(value -> queuedSuppliers.remove().get().subscribe());
  }

  @PostMapping("/dispose-idle")
  public void disposeIdleSubscriptions() {
    IDLE_SUBSCRIPTIONS.forEach(Disposable::dispose);
  }

  private String pollValue() {
    synchronized (queuedValues) {
      return queuedValues.poll();
    }
  }

  private Mono<?> applyOperator(String name) {
    Mono<String> left = mark("/left");
    Mono<String> right = mark("/right");
    switch (name) {
      case "then":
        return left.then(right);
      case "concatMap":
        return Flux.just(left, right).concatMap(call -> call).then();
      case "publishOn":
        return left.publishOn(Schedulers.parallel()).then(right);
      case "block":
        return Mono.fromCallable(() -> left.block() + right.block())
            .subscribeOn(Schedulers.boundedElastic());
      case "future":
        return Mono.fromFuture(CompletableFuture.supplyAsync(left::block)).then(right);
      case "toFuture":
        return Mono.fromFuture(left.toFuture().thenApply(String::trim)).then(right);
      case "create":
        return Mono.<String>create(sink -> left.subscribe(sink::success)).then(right);
      case "cache":
        Mono<String> shared = left.cache();
        return Mono.zip(shared, shared.then(right));
      case "fused":
        return Flux.range(0, 5000).flatMap(index -> Flux.just(1, 2)).then(Mono.zip(left, right));
      case "zip":
        return Mono.zip(left, right);
      case "when":
        return Mono.when(left, right);
      case "merge":
        return Flux.merge(left, right).then();
      case "flatMap":
        return Flux.just(left, right).flatMap(call -> call).then();
      case "flatMapSequential":
        return Flux.just(left, right).flatMapSequential(call -> call).then();
      case "parallel":
        return Flux.just(left, right)
            .parallel(2)
            .runOn(Schedulers.boundedElastic())
            .map(call -> call.block(Duration.ofMinutes(2)))
            .sequential()
            .then();
      case "subscribe":
        left.subscribe();
        return right;
      default:
        throw new IllegalArgumentException("unknown operator " + name);
    }
  }

  private Mono<String> mark(String suffix) {
    String port = environment.getProperty("local.server.port");
    return client
        .post()
        .uri("http://127.0.0.1:" + port + "/mark" + suffix)
        .retrieve()
        .bodyToMono(String.class);
  }
}

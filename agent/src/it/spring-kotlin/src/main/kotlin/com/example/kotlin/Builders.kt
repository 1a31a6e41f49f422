package com.example.kotlin

import java.util.concurrent.CompletableFuture
import java.util.concurrent.ConcurrentLinkedQueue
import java.util.concurrent.Executors
import kotlin.coroutines.Continuation
import kotlin.coroutines.resume
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.asCoroutineDispatcher
import kotlinx.coroutines.async
import kotlinx.coroutines.awaitAll
import kotlinx.coroutines.channels.BufferOverflow
import kotlinx.coroutines.channels.Channel
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.flow.collect
import kotlinx.coroutines.flow.flowOf
import kotlinx.coroutines.flow.onEach
import kotlinx.coroutines.future.await
import kotlinx.coroutines.future.future
import kotlinx.coroutines.joinAll
import kotlinx.coroutines.launch
import kotlinx.coroutines.reactor.awaitSingle
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.selects.select
import kotlinx.coroutines.suspendCancellableCoroutine
import kotlinx.coroutines.withContext
import kotlinx.coroutines.withTimeout
import org.springframework.core.env.Environment
import org.springframework.web.bind.annotation.PathVariable
import org.springframework.web.bind.annotation.PostMapping
import org.springframework.web.bind.annotation.RestController
import org.springframework.web.reactive.function.client.WebClient

/** Coroutine builders whose steps each call `/mark/NAME`. */
@RestController
class Builders(private val environment: Environment) {
  private val client = WebClient.create()
  private val backgroundScope = CoroutineScope(Dispatchers.Default)
  private val poolDispatcher = Executors.newFixedThreadPool(2).asCoroutineDispatcher()
  private val waiters = ConcurrentLinkedQueue<Continuation<Unit>>()
  private val queuedValues = ConcurrentLinkedQueue<String>()
  private val elements by lazy {
    Channel<String>(Channel.UNLIMITED).also { backgroundScope.launch { for (name in it) mark(name) } }
  }

  @PostMapping("/mark/{name}") fun acceptMark() = "marked"

  /** Marks `first`, then runs the named builder, then marks `last`. */
  @PostMapping("/operators/{name}")
  suspend fun runBuilder(@PathVariable("name") name: String): String {
    mark("first")
    applyBuilder(name)
    return mark("last")
  }

  @PostMapping("/wait")
  suspend fun waitForRelease(): String {
    suspendCancellableCoroutine<Unit> { waiters.add(it) }
    return mark("woken")
  }

  @PostMapping("/release")
  suspend fun releaseWaiter(): String {
    val waiter = waiters.poll() ?: return "none"
    waiter.resume(Unit)
    return mark("released")
  }

  @PostMapping("/feed-worker/{name}")
  suspend fun feedWorker(@PathVariable("name") name: String) = elements.send(name)

  private val selectedElements = Channel<String>(Channel.UNLIMITED)
  private val droppingElements = Channel<String>(16, BufferOverflow.DROP_OLDEST)

  @PostMapping("/start-worker/{kind}")
  suspend fun startWorker(@PathVariable("kind") kind: String) {
    backgroundScope.launch {
      if (kind == "select") {
        while (true) mark(select { selectedElements.onReceive { it } })
      }
      for (name in droppingElements) mark(name)
    }
    findChannel(kind).send("own-$kind")
  }

  @PostMapping("/feed-channel/{kind}")
  suspend fun feedChannel(@PathVariable("kind") kind: String) =
    findChannel(kind).send("foreign-$kind")

  private fun findChannel(kind: String) =
    if (kind == "select") selectedElements else droppingElements

  @PostMapping("/queue-value/{name}")
  fun queueValue(@PathVariable("name") name: String) = queuedValues.add(name)

  @PostMapping("/run-value")
  suspend fun runValue(): String {
    val name = queuedValues.remove()
    backgroundScope.launch { mark("launched-$name") }
    return mark("awaited-$name")
  }

  private suspend fun applyBuilder(name: String) {
    when (name) {
      "withContext" -> {
        withContext(Dispatchers.IO) { mark("left") }
        withContext(poolDispatcher) { mark("right") }
      }
      "withTimeout" -> {
        withTimeout(120_000) { mark("left") }
        mark("right")
      }
      "runBlocking" ->
        withContext(Dispatchers.IO) {
          runBlocking { launch(Dispatchers.Default) { mark("left") } }
          mark("right")
        }
      "await" -> {
        backgroundScope.async { mark("left") }.await()
        mark("right")
      }
      "future" -> {
        CompletableFuture.supplyAsync { runBlocking { mark("left") } }.await()
        withContext(Dispatchers.IO) { backgroundScope.future { mark("right") }.join() }
      }
      "flow" -> flowOf("left", "right").onEach { mark(it) }.collect()
      "awaitAll" -> listOf("left", "right").map { backgroundScope.async { mark(it) } }.awaitAll()
      "joinAll" -> listOf("left", "right").map { backgroundScope.launch { mark(it) } }.joinAll()
      "coroutineScope" ->
        coroutineScope {
          launch { launch(Dispatchers.Default) { mark("left") } }
          launch(Dispatchers.IO) { mark("right") }
        }
      "launch" -> backgroundScope.launch { mark("left") }
      else -> throw IllegalArgumentException("unknown builder $name")
    }
  }

  private suspend fun mark(name: String): String {
    val port = environment.getProperty("local.server.port")
    return client
      .post()
      .uri("http://127.0.0.1:$port/mark/$name")
      .retrieve()
      .bodyToMono(String::class.java)
      .awaitSingle()
  }
}

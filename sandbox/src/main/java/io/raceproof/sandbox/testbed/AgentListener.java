package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.gate.AgentMessage;
import io.raceproof.protocol.gate.GateConnection;
import io.raceproof.protocol.gate.TaskValues;
import io.raceproof.sandbox.quiescence.QuiescenceDetector;
import io.raceproof.sandbox.router.EventLoop;
import io.raceproof.sandbox.router.PolledConnection;
import io.raceproof.sandbox.router.Router;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.Optional;
import java.util.function.Supplier;

/** Reads agents' messages on the event loop's thread. */
final class AgentListener implements EventLoop.ConnectionHandler {
  private final QuiescenceDetector detector;
  private final ProcessPool pool;
  private final WaitTable waits;
  private final Startup startup;
  private final Router router;
  private final Supplier<RunState> currentRun;

  private record Agent(
      ServiceProcess process, PolledConnection socket, GateConnection connection) {}

  AgentListener(
      QuiescenceDetector detector,
      ProcessPool pool,
      WaitTable waits,
      Startup startup,
      Router router,
      Supplier<RunState> currentRun) {
    this.detector = detector;
    this.pool = pool;
    this.waits = waits;
    this.startup = startup;
    this.router = router;
    this.currentRun = currentRun;
  }

  @Override
  public void acceptConnection(SocketChannel channel) throws IOException {
    PolledConnection socket = new PolledConnection(router.getEventLoop(), channel);
    GateConnection connection = new GateConnection(socket.getInput(), socket.getOutput());
    if (!(connection.readRequest().message() instanceof AgentMessage.Hello hello)) {
      throw new IOException("an agent's first message is not Hello");
    }
    ServiceProcess process =
        pool.registerAgent(hello)
            .orElseThrow(() -> new IOException("unknown process key " + hello.processKey()));
    SandboxLog.printLine(process.getService(), hello);
    socket.addCloseListener(() -> waits.removeWaits(wait -> wait.connection().equals(connection)));
    socket.runAction(() -> serveBufferedRequests(new Agent(process, socket, connection)));
  }

  private void serveBufferedRequests(Agent agent) throws IOException {
    while (agent.connection.hasInput()) {
      readRequest(agent);
    }
    agent.socket.awaitInput(
        Runnable::run,
        () -> {
          readRequest(agent);
          serveBufferedRequests(agent);
        });
  }

  private void readRequest(Agent agent) throws IOException {
    GateConnection.Request request = agent.connection.readRequest();
    AgentMessage message = request.message();
    if (message instanceof AgentMessage.NameQuery
        || message instanceof AgentMessage.ValuesQuery
        || !agent.process.deferWhileHeld(
            () -> agent.socket.runAction(() -> dispatchRequest(agent, request)),
            mayStartStore(message) || message instanceof AgentMessage.GateReached)) {
      dispatchRequest(agent, request);
    }
  }

  private void dispatchRequest(Agent agent, GateConnection.Request request) throws IOException {
    detector.reportActivity(agent.process.getHandle().pid());
    if (mayStartStore(request.message())) {
      // The sender waits for the reply, so its later messages cannot overtake this one.
      router
          .getEventLoop()
          .getThreads()
          .execute(() -> agent.socket.runAction(() -> serveRequest(agent, request)));
    } else {
      serveRequest(agent, request);
    }
  }

  private static boolean mayStartStore(AgentMessage message) {
    return message instanceof AgentMessage.RouteQuery
        || message instanceof AgentMessage.StoreQuery
        || message instanceof AgentMessage.StoreRequest;
  }

  private void serveRequest(Agent agent, GateConnection.Request request) throws IOException {
    Optional<Bytes> reply;
    try {
      reply = handleRequest(agent.process, agent.connection, request);
    } catch (IOException | RuntimeException e) {
      // Closing the connection alone would halt the agent's JVM with status 1 and no message.
      agent.process.kill(
          "was ended because the sandbox could not serve its "
              + request.message().getClass().getSimpleName()
              + ": "
              + e,
          "run `raceproof doctor`");
      throw e;
    }
    if (reply.isPresent()) {
      agent.connection.writeReply(request.id(), reply.get());
    }
  }

  /** Returns the immediate reply, if {@code request} has one. */
  private Optional<Bytes> handleRequest(
      ServiceProcess process, GateConnection connection, GateConnection.Request request)
      throws IOException {
    AgentMessage message = request.message();
    // An operand may be any secret in the service's memory.
    if (!(message instanceof AgentMessage.ValuesCompared)) {
      SandboxLog.printLine(process.getService(), message);
    }

    RunState run = currentRun.get();
    if (process.getState() != ServiceProcess.State.HELD) {
      run.countProgress();
    }
    if (message instanceof AgentMessage.Listening listener) {
      process.addListener(listener);
    } else if (message instanceof AgentMessage.NameQuery query) {
      return Optional.of(Bytes.wrap(router.resolveName(query.hostName()).getAddress()));
    } else if (message instanceof AgentMessage.RouteQuery query) {
      return Optional.of(
          GateConnection.encodeNumber(router.routeConnection(query.address(), query.port())));
    } else if (message instanceof AgentMessage.StoreQuery query) {
      pool.addDatabaseService(process.getService());
      try {
        router.prepareStore(query.pending());
      } catch (IOException | SandboxException e) {
        // The service's connection then fails, and its output names the address.
        SandboxLog.printLine("host", e);
        process.setStoreFailure(
            e instanceof SandboxException cause
                ? cause
                : new SandboxException(
                    "a private store failed: " + e.getMessage(),
                    "check the server's installation"));
      }
      return Optional.of(Bytes.EMPTY);
    } else if (message instanceof AgentMessage.StoreRequest storeRequest) {
      return Optional.of(
          GateConnection.encodeOperation(router.executeOperation(storeRequest.pending())));
    } else if (message instanceof AgentMessage.ValuesQuery query) {
      return Optional.of(
          run.getValues().takeValues(query).map(TaskValues::encode).orElse(Bytes.EMPTY));
    } else if (message instanceof AgentMessage.CallStarted call) {
      run.addStartedCall(process, call.event());
    } else if (message instanceof AgentMessage.EventCompleted completed) {
      run.addCompletedEvent(process, completed.event());
    } else if (message instanceof AgentMessage.ValuesCompared compared) {
      run.addComparisons(compared.comparisons());
    } else if (message instanceof AgentMessage.SideEffectCaused caused) {
      if (run.containsTrace(caused.traceId())) {
        run.addSideEffect(caused.effect());
      }
    } else if (message instanceof AgentMessage.HookFailed failure) {
      process.addHookFailure(failure);
    } else if (message instanceof AgentMessage.Withdrawn) {
      waits.removeWaits(
          wait -> wait.connection().equals(connection) && wait.request().id() == request.id());
    } else {
      startup.handleWait(waits.addWait(process, connection, request));
      run.countArrival();
    }
    return Optional.empty();
  }
}

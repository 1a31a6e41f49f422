package io.raceproof.agent.hook.redis;

import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.Resp;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** The socket of a {@link ProbeConnection}, and its protocol. Not thread-safe. */
final class ProbeSocket implements Closeable {
  private final Socket socket;
  private final InputStream input;
  private final OutputStream output;
  private boolean readOnlySent;

  /** The server has refused {@code AUTH} or {@code SELECT}. The message is its error code. */
  static final class LoginException extends IOException {
    private static final long serialVersionUID = 1;

    LoginException(String errorCode) {
      super(errorCode);
    }
  }

  private ProbeSocket(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(ProbeConnector.TIMEOUT_MILLIS);
    input = new BufferedInputStream(socket.getInputStream());
    output = new BufferedOutputStream(socket.getOutputStream());
  }

  static ProbeSocket openSocket(ProbeConnector connector, ProbeRoute.Login login)
      throws IOException {
    Socket socket = connector.connectSocket(login.address());
    try {
      ProbeSocket opened = new ProbeSocket(socket);
      if (!login.credentials().isEmpty()) {
        opened.executeLoginCommand(new RedisCommand("AUTH", login.credentials()));
      }
      if (login.database() != 0) {
        opened.executeLoginCommand(RedisCommand.of("SELECT", login.database()));
      }
      return opened;
    } catch (IOException | RuntimeException | Error failure) {
      socket.close();
      throw failure;
    }
  }

  /** Sends {@code probes} as one pipeline, and ends each with its reply. */
  void executeProbes(List<Probe> probes) throws IOException {
    for (Probe probe : probes) {
      output.write(probe.getCommand().toBytes().unwrap());
    }
    output.flush();
    List<Probe> redirected = new ArrayList<>();
    for (Probe probe : probes) {
      RedisValue reply = Resp.readValue(input);
      if (!readOnlySent && RedisSession.isRedirection(reply)) {
        redirected.add(probe);
      } else {
        probe.endProbe(reply);
      }
    }
    if (!redirected.isEmpty()) {
      // A Cluster replica redirects every read of a connection that has not sent this command.
      readOnlySent = true;
      var unused = executeCommand(RedisCommand.of("READONLY"));
      executeProbes(redirected);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private RedisValue executeCommand(RedisCommand command) throws IOException {
    output.write(command.toBytes().unwrap());
    output.flush();
    return Resp.readValue(input);
  }

  private void executeLoginCommand(RedisCommand command) throws IOException {
    if (executeCommand(command) instanceof RedisValue.ErrorReply error) {
      throw new LoginException(error.message().split(" ", 2)[0]);
    }
  }
}

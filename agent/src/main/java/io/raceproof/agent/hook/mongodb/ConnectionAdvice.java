package io.raceproof.agent.hook.mongodb;

import com.mongodb.connection.ServerId;
import com.mongodb.internal.connection.InternalConnection;
import com.mongodb.internal.connection.ResponseBuffers;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import java.net.UnknownHostException;
import org.bson.io.OutputBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Observes the one class through which every synchronous API sends commands. It sees them before
 * compression, and ignores a connection until its handshake and login have ended.
 */
final class ConnectionAdvice {
  private static final String CONNECTION =
      "com.mongodb.internal.connection.InternalStreamConnection";

  private static final WeakIdentityMap<Object, MongoConnection> CONNECTIONS =
      new WeakIdentityMap<>();

  private ConnectionAdvice() {}

  @After(
      type = "com.mongodb.internal.connection.InternalStreamConnectionFactory",
      method = "create(")
  static void addConnection(
      @This Object factory, @Argument(0) ServerId serverId, @Return Object connection)
      throws UnknownHostException {
    if (AgentRuntime.getBackend().isReplay()) {
      MongoEndpoint.prepareServer(serverId.getAddress());
    }
    if (!SchemaReader.isReaderThread()) {
      CONNECTIONS.put(connection, new MongoConnection(new OwnConnection.Source(factory, serverId)));
    }
  }

  @After(type = CONNECTION, method = "open(")
  static void identifyServer(@This InternalConnection connection, @Field("stream") Object stream)
      throws UnknownHostException {
    MongoConnection state = CONNECTIONS.get(connection);
    if (state != null) {
      state.markOpen(connection.getInitialServerDescription(), stream);
    }
  }

  @Before(type = CONNECTION, method = "sendCommandMessage(")
  static void beginCommand(
      @This Object connection, @Argument(1) OutputBuffer message, @Argument(2) Object context) {
    MongoConnection state = CONNECTIONS.get(connection);
    if (state != null) {
      state.beginCommand(message, context);
    }
  }

  @After(type = CONNECTION, method = "receiveResponseBuffers(")
  static void addReply(@This Object connection, @Return ResponseBuffers reply) {
    MongoConnection state = CONNECTIONS.get(connection);
    if (state != null) {
      state.addReply(reply);
    }
  }

  @After(
      type = CONNECTION,
      method = {"sendAndReceive(", "send("})
  static void endCommand(@This Object connection, @Thrown @Nullable Throwable failure) {
    MongoConnection state = CONNECTIONS.get(connection);
    if (state != null) {
      state.endWithoutReply(failure);
    }
  }
}

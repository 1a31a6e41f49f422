package io.raceproof.agent.hook.rabbitmq;

import com.rabbitmq.client.AMQP;
import com.rabbitmq.client.Consumer;
import com.rabbitmq.client.Envelope;
import com.rabbitmq.client.ShutdownSignalException;
import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Tracer;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.MessageSenders;
import io.raceproof.redaction.Redactor;
import io.raceproof.stores.rabbitmq.model.RabbitOperation;
import java.io.IOException;
import java.util.List;

/** Runs each message of one {@code basicConsume} as a delivery. Only the client library sees it. */
final class TracedConsumer implements Consumer {
  private final ChannelState channel;
  private final String queue;
  private final boolean autoAck;
  private final Consumer delegate;
  private final boolean deferred = SpringContainerAdvice.isContainerOnStack();

  TracedConsumer(ChannelState channel, String queue, boolean autoAck, Consumer delegate) {
    this.channel = channel;
    this.queue = Messages.generalizeQueue(queue);
    this.autoAck = autoAck;
    this.delegate = delegate;
  }

  Consumer getDelegate() {
    return delegate;
  }

  String getQueue() {
    return queue;
  }

  boolean isAutoAck() {
    return autoAck;
  }

  @Override
  public void handleDelivery(
      String tag, Envelope envelope, AMQP.BasicProperties properties, byte[] body)
      throws IOException {
    Runnable start = () -> startDelivery(envelope, properties, body);
    if (deferred) {
      Envelope key =
          new Envelope(
              envelope.getDeliveryTag(),
              envelope.isRedeliver(),
              envelope.getExchange(),
              envelope.getRoutingKey());
      SpringContainerAdvice.deferDelivery(key, channel, start);
      delegate.handleDelivery(tag, key, properties, body);
      return;
    }
    try (Activation ignored = Tracer.activateWorker(null)) {
      start.run();
      delegate.handleDelivery(tag, envelope, properties, body);
    } finally {
      channel.updateSandbox(SandboxChannel::endHandler);
    }
  }

  private void startDelivery(Envelope envelope, AMQP.BasicProperties properties, byte[] body) {
    try {
      if (!AgentRuntime.getBackend().isEnabled()) {
        Tracer.endIteration();
        return;
      }
      Redactor redactor = AgentRuntime.getProcessRedactor().createForEntry();
      RabbitOperation delivery =
          new RabbitOperation(
              envelope.isRedeliver()
                  ? RabbitOperation.Type.REDELIVERY
                  : RabbitOperation.Type.DELIVERY,
              channel.getId(),
              List.of(queue),
              Messages.copyMessage(
                  envelope.getExchange(), envelope.getRoutingKey(), properties, body, redactor));
      if (!autoAck) {
        channel.addUnacknowledged(envelope.getDeliveryTag(), delivery);
      }
      AgentRuntime.getBackend().declareConsumer(delivery.formatRoute());
      Tracer.startDelivery(
          "CONSUME " + queue,
          MessageSenders.addSender(
              delivery.toOperation(Completion.REPLIED), BaggageProperties.findBaggage(properties)),
          delivery.listLinks(),
          redactor);
    } catch (IOException | RuntimeException | Error failure) {
      AgentRuntime.getBackend().reportFailure("rabbitmq", failure);
    }
  }

  @Override
  public void handleConsumeOk(String tag) {
    delegate.handleConsumeOk(tag);
  }

  @Override
  public void handleCancelOk(String tag) {
    channel.updateSandbox(sandbox -> sandbox.removeConsumer(tag));
    delegate.handleCancelOk(tag);
  }

  @Override
  public void handleCancel(String tag) throws IOException {
    delegate.handleCancel(tag);
  }

  @Override
  public void handleShutdownSignal(String tag, ShutdownSignalException signal) {
    channel.updateSandbox(sandbox -> sandbox.removeConsumer(tag));
    delegate.handleShutdownSignal(tag, signal);
  }

  @Override
  public void handleRecoverOk(String tag) {
    delegate.handleRecoverOk(tag);
  }

  @Override
  public String toString() {
    return delegate.toString();
  }
}

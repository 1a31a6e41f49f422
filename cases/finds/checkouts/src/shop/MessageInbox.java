package shop;

import static shop.Shop.*;

import java.util.*;

/** Double charge by a RabbitMQ consumer whose inbox holds each message's id. */
class MessageInbox {
  MessageInbox() throws Exception {
    var channel = Rabbit.openChannel();
    channel.queueDeclare("messageinbox", true, false, false, null);
    channel.basicConsume(
        "messageinbox",
        true,
        (tag, delivery) -> {
          try {
            if (REDIS.setnx("messageinbox:inbox:" + delivery.getProperties().getMessageId(), "yes")
                == 1) postCharge(new String(delivery.getBody()), 2500);
          } catch (Exception failure) {
            failure.printStackTrace();
          }
        },
        tag -> {});
  }

  Reply payOrder(Request request) throws Exception {
    if (REDIS.exists("messageinbox:paid:" + request.id())) return createReply(200, "paid");
    sleepFor(300);
    try (var channel = Rabbit.openChannel()) {
      channel.basicPublish(
          "",
          "messageinbox",
          new com.rabbitmq.client.AMQP.BasicProperties.Builder()
              .messageId(UUID.randomUUID().toString())
              .build(),
          ("messageinbox-" + request.id()).getBytes());
    }
    REDIS.set("messageinbox:paid:" + request.id(), "yes");
    return createReply(200, "paid");
  }
}

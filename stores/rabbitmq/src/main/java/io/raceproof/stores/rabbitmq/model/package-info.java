/** The meaning and recorded form of RabbitMQ operations. The agent ships this package. */
package io.raceproof.stores.rabbitmq.model;

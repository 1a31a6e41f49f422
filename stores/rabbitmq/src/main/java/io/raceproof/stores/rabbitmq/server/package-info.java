/** The private RabbitMQ server of a sandbox, and its initial state. */
package io.raceproof.stores.rabbitmq.server;

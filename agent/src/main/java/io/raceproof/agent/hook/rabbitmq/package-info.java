/** Hooks for the RabbitMQ client. */
package io.raceproof.agent.hook.rabbitmq;

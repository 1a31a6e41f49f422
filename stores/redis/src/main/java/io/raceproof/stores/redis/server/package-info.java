/** The private Redis server of a sandbox, and its initial state. */
package io.raceproof.stores.redis.server;

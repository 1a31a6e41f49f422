/** The meaning and recorded form of Redis operations. The agent ships this package. */
package io.raceproof.stores.redis.model;

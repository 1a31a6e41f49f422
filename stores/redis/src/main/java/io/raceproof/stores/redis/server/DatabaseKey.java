package io.raceproof.stores.redis.server;

import io.raceproof.protocol.codec.Bytes;

/** A key in one of a server's logical databases. */
record DatabaseKey(int database, Bytes name) {}

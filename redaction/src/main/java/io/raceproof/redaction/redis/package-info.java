/** Redacts Redis commands and replies by the names of their keys and fields. */
package io.raceproof.redaction.redis;

package io.raceproof.stores.sql.model;

import java.time.ZoneOffset;

/**
 * The settings of a new MySQL or MariaDB session that change the meaning of statements.
 *
 * @param serverOffset the offset of the session's {@code now()}
 * @param clientOffset the offset of the JVM's default time zone
 */
public record SessionDefaults(ZoneOffset serverOffset, ZoneOffset clientOffset, String sqlMode) {}

package io.raceproof.agent.hook.jdbc;

import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlSession;

/**
 * The server behind a URL, and the settings with which its new connections start.
 *
 * @param address the IP address, port and database of the URL
 */
record ServerDescription(SqlIdentity address, SqlSession.Server server) {}

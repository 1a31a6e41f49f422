/** Hooks for JDBC. */
package io.raceproof.agent.hook.jdbc;

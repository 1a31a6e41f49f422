/**
 * The JDBC hook's caches and threads. The hook's own classes are defined again in each driver's
 * class loader, while these exist once and must keep no such loader alive.
 */
package io.raceproof.agent.sql;

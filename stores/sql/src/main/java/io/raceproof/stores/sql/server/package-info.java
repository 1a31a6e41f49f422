/** The private SQL server of a sandbox, and its initial state. */
package io.raceproof.stores.sql.server;

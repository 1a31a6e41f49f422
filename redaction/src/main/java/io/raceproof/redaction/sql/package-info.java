/** Redacts SQL statements and results by the names of their columns. */
package io.raceproof.redaction.sql;

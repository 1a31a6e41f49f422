/** The meaning and recorded form of SQL operations. The agent ships this package. */
package io.raceproof.stores.sql.model;

/** Reads and validates the configuration. */
package io.raceproof.server.config;

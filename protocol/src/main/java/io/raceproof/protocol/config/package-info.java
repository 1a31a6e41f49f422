/** The catalog and the operator's declarations. */
package io.raceproof.protocol.config;

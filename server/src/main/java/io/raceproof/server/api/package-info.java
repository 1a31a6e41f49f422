/** The HTTP API. */
package io.raceproof.server.api;
